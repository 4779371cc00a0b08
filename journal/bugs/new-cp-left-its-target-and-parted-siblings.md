# `coppice cp` wrote outside its target, and made stepped siblings differ

**A source that ends in `..` is copied into the target, as by `cp -r`. An uploaded folder's archive has no times or owners, and is sorted.**
`cp C:m0:/root/a/b/.. into` had overwritten files beside `into`. Equal folders, written afresh for each sibling, had given different digests.

## How it showed
Found by the tester of the clients. Python's `upload` and `download` had neither bug.

## The causes
The source's last part was appended to the target, whatever it was. The archive is an input, and had the files' times, owners and order on the disk.

## The tests
In `tests/test_folders.py`: `test_cp_stays_inside_its_target_if_the_source_ends_in_two_dots` and `test_stepped_siblings_that_copy_equal_folders_stay_identical`.

## What it costs
`cp` needs GNU tar 1.28 or later on the client.

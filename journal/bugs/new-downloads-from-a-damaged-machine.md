# `download` said `NotFound` of a file that exists, and no folder came out of a rescue boot

**`NotFound` now comes only of the shell's own test, and BusyBox's tar is given no option that it lacks.**

## How it showed
Found by a tester of the clients, in a machine with no `stat`, and in a rescue boot.

## The cause and the fix
Any failure of `stat` was taken for a missing file. It is now `TaskFailed`. Both clients passed `--hard-dereference`, and now do so only to GNU tar.

The shell alone tells the two apart, since a tester of the fixes found that a missing `grep` was taken for BusyBox.

## The tests
`test_a_folder_downloads_from_a_rescue_boot` and `test_only_a_missing_file_is_not_found` in `tests/test_folders.py`.

## What it costs
One more program for each download of a folder. From a rescue boot, a file with several hard links arrives under one name, with a warning for each of the others.

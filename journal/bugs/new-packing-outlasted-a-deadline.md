# An upload of a folder ignored its deadline while it packed

**Python packs a file at a time, off the loop, and looks at the deadline in between. `coppice cp` kills its tar.**

## How it showed
Found by a tester of the clients. With 60,000 to 100,000 files the exception came 5 to 15 s late, and under asyncio every other task stood still as long.

## The tests
`test_packing_ends_at_the_deadline` and `test_cp_ends_its_tar_at_the_deadline` in `tests/test_folders.py`.

## What it costs
Nothing: the archive has the same bytes. Python still finishes the one file that it is packing.

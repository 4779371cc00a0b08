# A folder's download padded a file with zeros if it shrank meanwhile

**Such a file now arrives as it was read, and ends there.**
A log of 6.9 MB that was rotated during a download had arrived with 2.2 MB of zeros, and no error. Every file under `/sys` was padded to 4 KiB.

## How it showed
Found by the tester of the clients, with `Machine.download` and `coppice cp`.

## The cause
tar writes a file's size before its content, so it pads one that proves shorter, and exits with 1. So it does for a log that grows, and both clients accept that.

## The fix
tar says which files it has padded, and by how much. Both clients cut that off as they unpack. To fail instead would have made a folder of logs impossible to copy reliably.

## The tests
The two `..._is_not_padded` in `tests/test_folders.py`.

## What it costs
A download fails if tar's complaints are too many to keep: 2 MiB of them in Python, and 16 MiB in `cp`, which now shows them only at the end.

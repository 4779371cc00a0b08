# The files of a folder in `/proc` arrived empty

**`download` and `coppice cp` refuse a folder that has such a file system in it, and say to copy it with `cp -r` first. Single files arrive whole, as before.**

## How it showed
Found by a tester of the clients. Two siblings' copies of `/proc/sys/net` were equal whatever their settings, since every file was empty.

## The cause
tar reads as many bytes as a file's size says, which is 0 in `proc`, `cgroup2` and the like.

## The fix
The script that packs a folder first asks for the file system of each folder in it. To copy such a folder unasked could take for ever: `/proc/kmsg` has no end, and `pagemap` is vast.

## The test
`test_files_of_no_stated_size_do_not_arrive_empty` in `tests/test_folders.py`.

## What it costs
One more walk of the folder in the guest. A folder that only has `/proc` mounted somewhere in it, such as a running container's root, is refused too.

# `diff --files` passed over files whose time of change was old

**A file that seems unchanged is now hashed too if its inode or time differs between the two sides, or if a clock that was set back could have given it that time.**
After `mv v1 current` on one side and `mv v2 current` on the other, the diff had named no file, though `current/version` differed.

## How it showed
Found by the tester of the clients. A write of equal size after `date -s` to the past was missed too.
The tester of the fixes then found two more: a store through a mapping whose page was already dirty, and any change in a rescue boot, whose `find` listed nothing in silence.

## The cause
Only files whose ctime was after the parting were hashed. A rename of a folder changes no file's ctime, and a guest can set its clock.

## The fix
The listing has each file's inode and ctime, and the guest's time. A second command, in the same throwaway copies, hashes the files that are in doubt (`PathsInDoubt` in
[guest_files.cc](../src/host/api/guest_files.cc)). To hash every file would take minutes on a machine that holds container images.

A page stays dirty for up to 35 s, so files that changed in the 40 s before the parting are in doubt too. A listing that lacks `/` is now a failure, and is named in a note.
At most 1 GiB of files in doubt is hashed, and a note tells of the rest. Without that bound, that tester's sparse file of 40 GB had the whole machine time out.

It still takes the guest's word. A root who sets the clock back to within the cluster's life, writes on both sides at the same instant, and sets it right again, has forged the file's time.
That is still open, and the last test of `tests/test_past.py` is expected to fail. Only a listing taken at the parting could show it, and that past may not be retained.

## The tests
`test_a_diff_names_a_file_whose_time_does_not_show_its_change` and the three after it, in `tests/test_past.py`.

## What it costs
One more command on each machine that differs, which hashes up to 10 MB in `minimal`, and whatever was written just before the parting.

# `diff --files` passed over files whose time of change was old

**Every file that seems alike on both sides is now hashed, whatever its time, up to 1 GiB for each machine. On a busy machine a diff of two Swarms took 21 s, where it had taken 8.**
After `mv v1 current` on one side and `mv v2 current` on the other, the diff had named no file, though `current/version` differed.

## How it showed
Found by the tester of the clients. A write of equal size after `date -s` to the past was missed too.
The tester of the fixes then found two more: a store through a mapping whose page was already dirty, and any change in a rescue boot, whose `find` listed nothing in silence.

## The cause
Only files whose ctime was after the parting were hashed. A rename of a folder changes no file's ctime, and a guest can set its clock.

## The fix
A second command, in the same throwaway copies, hashes the files that are in doubt (`PathsInDoubt` in [guest_files.cc](../../src/host/api/guest_files.cc)).

At first those were the files whose inode or time differed between the sides, or whose time a clock that was set back could have given. That still missed a write on both sides
while the clock was back for a moment. No rule about times can be right, since root can give a file any time, even that of the image's own files. So all are in doubt, the latest first.

A listing that lacks `/` is a failure, and is named in a note. At most 1 GiB of files in doubt is hashed, and a note tells of the rest. Without that bound, that tester's sparse file of 40 GB had the whole machine time out.

The copies run on while they hash, and a tester of the fixes had files named that a job wrote only then. So a second listing follows. A file whose hashes differ, and whose inode or time has moved, goes into the note instead.

That tester also had a busy guest time out in the hashing, which lost the whole listing. Hashing now stops after 80 guest seconds, and the note tells of the files that it did not reach.

## The tests
`test_a_diff_names_a_file_whose_time_does_not_show_its_change` and those after it, in `tests/test_past.py`.

## What it costs
One more command on each machine that differs. It hashes 120 MB in `minimal`, in 1.4 s, and 440 MB in `swarm`, in 4.8 s. For five machines of `swarm` the host's memory rose by 2.2 GiB meanwhile, where it had risen by 1.9.
A machine with over 1 GiB of files now always has the note.

# A policy escaped its 0 by making a probe raise

**An empty file made a probe's `int` raise, and the episode was left out of its group in place of earning 0. The trainer's own full disk, on the other hand, was scored as 0.
An experiment now tells whose failure it is.** K15 of fc7e6b33's list, and the downloads of T19 and T20.

**Who found it.** A reader of the documents, and a tester of episodes (models).

**The cause.** Whoever raised was taken to be at fault, although the policy had chosen the input. And one error stood both for an endless file and for a full disk.

**The fix.** Failures of the fleet and of the trainer's machine are set aside by their types. For any other error, the judge runs the probe on the task's healthy cluster, and then on the episode again.
It has failed if it raises both times, and runs to its end in between. A grader is tried in the same way with the answer in the task's `fix`.

The control is the healthy cluster, and not the start. A typo in the part of a probe that only a repair reaches would pass on the start, and every right repair would then earn 0.

A probe's download is the guest's doing if it is over 1 GiB, or if its tree does not fit the place, as with a file for a folder or too long a path. A want of room is raised.
We first left the tree to the experiment. That failed where `inject` had made the folder, since the healthy cluster then had none.

**What is left.** A task with no `fix` has no answer to try its grader with. A probe that cannot run before `inject`, as when it reads a file that `inject` writes, has no control. Both still raise.

**What it costs.** The first such error of a task and seed makes the healthy cluster again. Each one runs its probe twice more.

**The test.** `test_raising_probes.py`.

# `diff --files` compared a later moment

**It missed a file that differed, and named one that did not, if a job wrote them 40 ms later. It also overlooked links' owners, devices' numbers and files below a mount.
The copies' processes are now stopped first, and all of those are compared.** W06 of ee228749's list.

**Who found it.** A model that tested the tools that explain a rollout.

**The cause.** The throwaway copies ran on while `find` walked their disks, and its records left those facts out.

**The fix.** Each script sends SIGSTOP to all but init and the agent, and walks a bind mount of the root. Hashing comes before listing, so a file whose time of change is after the cut gets a caveat. A link's target has a record of its own, since it could imitate the gap before a path.

**What it costs.** Nothing outside `diff --files`.

**What remains.** A process may change a file in the moment before it is stopped, and init may start a service. The caveat goes by the times of folders too, so it shows a creation, a removal or a rename.
It misses a change within the cut's own tick of the kernel's coarse clock, which is 4 ms. Doubting that whole tick would doubt the files of every last command. [A clock that has been set](diff-took-the-guests-clock-for-unset.md) is now allowed for.

**The test.** `test_file_diffs.py`.

# A probe on the judge's machine ran BusyBox

**`ping -M do`, `grep -P` and bash's `<(...)` worked on every machine but the judge's, so a right repair earned 0.
That machine now has the disk's shell and programs.** T09 of fc7e6b33's list.

**Who found it.** Testers of episodes and of a user's first tasks (models).

**The cause.** The judge's machine has a rescue boot, in which `sh` is BusyBox, and no systemd fills /dev.

**The fix.** After that boot, its `sh` is made a link to the disk's. It also gets /dev/fd, /dev/stdin and their like, /dev/shm, and its own name in /etc/hosts.
That is done in the machine, so it holds for every handle and client. A stored episode keeps BusyBox, with which its baseline was read.

**What it costs.** A probe can no longer use a program that only BusyBox has, unless it calls `busybox` itself.

**The test.** `test_probes_apart.py`, `on_the_judges_machine`.

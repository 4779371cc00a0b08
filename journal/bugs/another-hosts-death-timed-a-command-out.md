# Another host's death timed a command out

**`producer | coppice exec --timeout 3` on a live cluster exited with 124 when a host that did not run the cluster was killed or paused.
So it could when its own host was paused.
The clock now stands still while the command's input waits for its copies, and makes up no time while it waits for input.**

**Found by** a model that checked a record of clients' calls against the promises.

**Cause.** A piece of input over 16 KiB waits for three disks, and so for a dead host's lease. [The fix for outages of etcd](an-outage-of-etcd-timed-a-command-out.md) counted only waits for the journal.
And a clock that was behind gave its lag up only for a task that waited for its reader.

**Fix.** Storing and copying a piece counts as such a wait. So does the second after a piece was refused for want of hosts, since a dead host refuses at once. One test of whether a task may be waiting now serves both rules.

**Cost.** A live cluster loses that time, and a lag of over half a second, while it has a task with a timeout whose open input is used up.

**Test.** `test_wall_timers.py`: `wait_for_copies` and `waits_for_input`.

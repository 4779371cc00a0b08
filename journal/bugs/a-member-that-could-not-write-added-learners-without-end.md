# A member that could not write added learners without end

**It replaced its learner 158 times a minute, and etcd remembers each for good.
It now tests its disk first, uses a learner again if that never started, and backs off. H04 of ee228749's list.**

**Who found it.** A model that tested the tree journal and etcd.

**How it showed.** One member of three was restarted on a read-only or full disk, and the others' databases and snapshots grew.

**The cause.** `Rejoin` changed the members before it wrote anything, and the supervisor tried again every 200 ms.

**The fix.** It first allocates as much as a log file takes. If its etcd keeps ending for another reason, it waits 2 s after the third rejoin, and twice as long after each further one.

**What it costs.** A member whose fault is mended may wait about as long again as the fault lasted, unless it is restarted.

**What remains.** The count is in memory, so a supervisor that is itself restarted in a loop adds a learner each time.

**The tests.** `test_etcd_joining.py: read_only`, `never_started` and `ever_more_seldom`.

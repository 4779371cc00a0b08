# A member that had another member's disk voted under that one's identity

**A log that was written by a member at another of the listed addresses counts as none. It is set aside when its member rejoins, and the error says whose it is.**

**How it showed.** Found by the tester of operations. After a power cut, a lost folder was refilled from a neighbour's, and two processes voted as one member. Or two disks were swapped, all seemed well,
and the next restart of one member removed the other. Either way etcd could stay down for good.

**The cause.** Nothing compared a log's identity with the address of the member that had it, and members are removed by address.

**The fix.** `LocalEtcd::ReadLog`. So a copy is the well-known case of one empty disk. Two swapped disks are two empty ones, so their members wait, and change nothing, until each has its own.

**The tests.** `test_etcd_disks.py: were_swapped` and `anothers_disk`.

**What it costs.** Swapped disks need an operator. The log of a learner does not say whose it is, so a copy of one is not recognized.

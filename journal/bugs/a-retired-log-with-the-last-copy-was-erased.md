# A retired log with the last copy was erased

**A member had begun to rejoin when the others went back to old disks. It rejoined those, passed its audit, and erased the only copy of a write.
It now sets that log aside. A variant of L06 of ee228749's list.**

**Who found it.** A model that tested the operator's tools.

**The cause and the fix.** The log was judged once, when it was retired. It is now judged again each time that its member rejoins or stands in.

**The cost.** Such a log stays on the disk.

**The test.** `test_etcd_histories.py: a_retired_log`.

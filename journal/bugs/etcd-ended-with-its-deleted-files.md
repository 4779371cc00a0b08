# etcd ended, and its deleted files with it

**Under `coppice up`, etcd ends within 30 s of losing its folder, and its open files were the last copy.
Hosts now hold those files open too, and put them back. K7 of ee228749's list.**

**Who found it.** The model that wrote [the rescue](writes-were-confirmed-on-deleted-files.md), which left it open.

**The cause.** Nothing supervises the members that `up` starts.

**The fix.** Ten times a second each host of such a fleet calls `EtcdFiles::Hold`, which keeps a descriptor of each member's log, database and last two `.snap` files.
If a member ends after they were seen to be lost, and its folder has no log or no database, the host copies them back under the fleet's lock. `coppice etcd` holds the `.snap` files in the same way.

Pausing the members would have saved the files too. But whoever deleted a whole fleet's folder would have left three stopped processes behind for good.

**A bug in the first fix.** A model that tested it saw hosts put nothing back, now and then. A process that is ending has no descriptors, yet still has its pid, and `Hold` then let go. It now waits until the process is gone.

**What it costs.** A thread, about a dozen descriptors and 100 to 200 calls of `stat` a second, in each host of a fleet on one machine.

**What it left.** No host might be running, or etcd might end within a tenth of a second of the deletion. [A process of its own](nothing-held-etcds-files-without-a-host.md) now does this work.

**The test.** `test_etcd_files.py: are_put_back` and `etcd_files_test.cc`.

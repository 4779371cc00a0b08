# etcd ended, and its deleted files with it

**Under `coppice up`, etcd ends within 30 s of losing its folder, and its open files were the last copy.
Hosts now hold those files open too, and put them back. K7 of ee228749's list.**

**Who found it.** The model that wrote [the rescue](writes-were-confirmed-on-deleted-files.md), which left it open.

**The cause.** Nothing supervises the members that `up` starts.

**The fix.** Ten times a second each host of such a fleet calls `EtcdFiles::Hold`, which keeps a descriptor of each member's log, database and last two `.snap` files.
If a member ends after they were seen to be lost, and its folder has no log or no database, the host copies them back under the fleet's lock. `coppice etcd` holds the `.snap` files in the same way.

Pausing the members would have saved the files too. But whoever deleted a whole fleet's folder would have left three stopped processes behind for good.

**What it costs.** A thread, about a dozen descriptors and 100 to 200 calls of `stat` a second, in each host of a fleet on one machine.

**What remains.** If no host runs, or etcd ends within a tenth of a second of the deletion, it is the loss of every disk. An `up` or `down` that comes before etcd has ended still saves no `.snap` file.

**The test.** `test_etcd_files.py: a_host_puts_back`.

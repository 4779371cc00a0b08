# Two limits of a damaged store

**A disk that gives the same wrong bytes by every route makes a cluster with no other copy `DataLoss`. A restarted host frees nothing old while a checkpoint's top is lost everywhere.
Neither has a fix, and neither deletes anything. K2 and K40 of ee228749's list.**

**Found by** developers, and listed in the known issues.

**The same wrong bytes.** Take one disk that holds wrong bytes, and another that holds the right ones and gives those wrong bytes for the next hour. Within that hour every read of the two has the same result, so a host must answer both alike.
To spare the second a `DataLoss`, it would have to keep the first one's clients waiting without end. So the error says to test the disk, the pack is kept, and the cluster comes back with the disk.

**The lost top.** A missing manifest or branch could name any blob that the store had at its start, even one of a cluster that has since been pruned, because equal pages are stored once.
Freeing such a blob could turn a pack that is only mislaid into a lost cluster. A second list of each checkpoint's blobs could be mislaid in the same way. What is kept cannot grow, and it goes once the files are put back or the lost cluster is pruned.

**Tests.** `test_repairs.py` has an expected failure for each.

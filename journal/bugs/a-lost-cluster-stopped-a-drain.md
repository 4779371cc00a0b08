# A lost cluster stopped a drain that accepted its loss

**`drain --accept-loss` failed with `DataLoss` if a living host had a lost cluster, and that host took clusters again.
A lost cluster now moves as its history stands.**

**Found by** a model that tested the operator's tools.

**Cause.** A move first recovered its cluster, unless that was quarantined.

**Fix.** One that is lost only changes its owner. Whether the disk is still needed is then decided by the count of copies, which `--accept-loss` governs.

**Cost.** None.

**Test.** `test_draining.py`: `a_lost_cluster_does_not_stop`.

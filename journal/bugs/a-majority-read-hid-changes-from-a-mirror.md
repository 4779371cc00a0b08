# A majority's read hid changes from a mirror

**The first form of the fix for L05 let a host that started beside other writes miss some of them for good.
A read that is pinned to a revision now reports that revision.** No release had this bug.

**Found by** a run of CI, in which a fleet of four listed three hosts. The cause was then found by reading.

**The cause.** When members answer at different revisions, the read is repeated at the latest of them. etcd's reply to that carries its present revision, which may be later still. The mirror began its watch from there.

**The cost.** No further request.

**The test.** `etcd_majority_test.cc`.

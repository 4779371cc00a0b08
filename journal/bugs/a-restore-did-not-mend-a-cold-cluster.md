# A restore did not mend a cold cluster, though it said so

**After the object store had lost a restored cluster's objects, `restore` sent the pages again and reported success. The checkpoint was still recorded as archived, so the hosts collected them.
The restore now records that hosts keep it.**

**Found by** a tester of the operator's tools (a model).

**Fix.** `Planner::Restore` wrote nothing for a cluster that was already there. It now rewrites an archived checkpoint's record. The cluster then goes cold in the usual way, which reads its objects through and writes those that are lacking.

**What is left.** `check` names the lost object until the cluster has gone cold again. The same tester saw restored clusters go cold at their full size, since no environment serves as their base.

**Test.** `test_large_backups.py`: `whose_objects_were_lost`. Our first test passed without the fix, since its cluster went cold again, and so was written again, while the pages were still leased.

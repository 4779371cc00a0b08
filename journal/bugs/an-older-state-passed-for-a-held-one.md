# An older state passed for a held one

**After a restored fleet went back in time, `restore` took its older state of a cluster for the one that the backup held. That ended the hold, and `--prune` deleted the last copy.
The restore is now refused, and the hold stays.**

**Found by** a model that tested the operator's tools.

**Cause.** A fleet with the last backup's mark has gone on from what that backup saved, so any state of the same life passed. That was applied to states from before the rollback too.

**Fix.** The request names the clusters that the index notes as of another series. Those pass only if they were restored from that very state.

**Cost.** None.

**Test.** `test_backup_corners.py: pass_for_a_held_one`.

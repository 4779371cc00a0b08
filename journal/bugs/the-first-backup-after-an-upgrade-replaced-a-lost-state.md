# The first backup after an upgrade replaced a lost state

**If ee228749 had written a folder's last backup, and the fleet had since gone back in time and run on, the next backup replaced the only copy of the lost state.
That state is now held.**

**Found by** a model that tested the operator's tools.

**Cause.** Such an index has no mark, so nothing shows whether the fleet went back. That was allowed for in clusters that the fleet lacks, but the others were compared by their positions alone.

**Fix.** An index without a mark is continued by no fleet. That alone held every cluster that had run after a plain upgrade, as `test_stored_data.py` showed. So a host also names the checkpoints that a cluster has passed, and a saved state among those is replaced.

**Cost.** The first backup into such a folder holds the earlier state of each cluster that has run so far since that its checkpoint is gone, until `backup --drop`.

**Test.** `test_backup_corners.py: without_a_mark`.

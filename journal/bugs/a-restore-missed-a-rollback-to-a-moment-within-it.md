# A restore missed a rollback to a moment within it

**A fleet went back, during a restore, to a moment after its start. The restore said "Restored 70", the fleet lacked 32, and the next `backup --prune` deleted their last copies.
The restore now fails, and stays unfinished.**

**Found by** a model that tested the operator's tools.

**Cause.** It checked only that the fleet still had the mark of its start, [as a backup did](a-backup-trusted-states-that-its-fleet-had-lost.md).

**Fix.** It sets another mark after its last cluster. Unless the host that answers has served since before the first, it then asks for every cluster that it restored. The last check is of the new mark.

**Cost.** One more write. If a host restarts during a restore, and one of its clusters is pruned too, it fails needlessly, since nothing tells that from a loss.

**Test.** `test_backup_corners.py: a_moment_within_it`.

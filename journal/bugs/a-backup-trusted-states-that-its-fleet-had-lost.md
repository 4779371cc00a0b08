# A backup trusted states that its fleet had lost

**If a fleet went back during a backup, to a moment after its start, the backup passed for the fleet's own past. The next one replaced or pruned what only it had.
Such a backup now saves every cluster again. It fails if one has gone back, and holds those that it cannot save.**

**Found by** a model that tested the fixes to backups, by reading. One that tested the operator's tools then showed it.

**Cause.** A backup checked only that the fleet still had the mark of its start.

**Fix.** A fleet that goes back starts its hosts again. So the answer to the last mark says since when its host has served. If that is not from before the first mark, the backup makes another pass from the last one.
A cluster that has already run past its lost state cannot be told from one that lost nothing. It is saved as it is now, as it would be by a second backup after a failed one.
After four passes it leaves its index unmarked, so that the next backup takes nothing on trust.

A mark after each batch would have left a gap between a save and its mark, and would have used up the 4,096 marks that a fleet keeps. To fail instead would have failed every backup during which a host restarts.

**Cost.** After such a restart, one more save of each cluster and a copy of what has changed. A cluster that was pruned between two passes is held, since nothing tells it from a lost one.

**Test.** `test_backup_corners.py: across_a_restart`.

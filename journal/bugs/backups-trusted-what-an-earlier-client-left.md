# Backups trusted what an earlier client left

**`--prune` deleted last copies in three ways: after an index of ee228749, after that release's client had stripped an index's notes, and after its restore was interrupted.
All are variants of L02 of ee228749's list.**

**Who found it.** A model that tested the operator's tools.

**The cause and the fix.** An index with no mark passed for one whose fleet had not gone back. What the fleet lacks of it is now held.
The index now begins `coppice backup 2`, which that client refuses. And the host, in `PlanRestore`, marks a restore as begun.

**What it costs.** Clusters that were given up just before the upgrade stay until `--drop`. ee228749 cannot restore from a folder that this release has written to.

**The test.** `test_backup_corners.py`.

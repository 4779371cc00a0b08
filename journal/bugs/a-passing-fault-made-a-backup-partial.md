# A passing fault made a whole backup partial

**With two hosts of three dead, a backup gave their clusters up after 10 s, though they were adopted after 20. `restore` then refused the folder as partial.
Failed reads of the folder's own packs did the same, and were blamed on the fleet.**

**Who found it.** A model that tested the operator's tools.

**The cause.** `Unavailable` was recorded as if the cluster were lost, whether it came from the fleet or from the folder.

**The fix.** A backup waits three minutes for an unavailable cluster, while the fleet answers. If it cannot read its own packs it fails, and leaves the index alone.

**What it costs.** With a cluster that stays unavailable, a backup takes three minutes longer, once. It is then partial, so that the other clusters are still saved.

**The test.** `test_backup.py: a_passing_fault_does_not_make_a_backup_partial`.

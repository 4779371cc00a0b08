# A restore missed that its fleet went back

**If the fleet went back in time during a `restore`, the command counted clusters that had gone again, and marked the restore finished.
The next `backup --prune` deleted their last copies. The restore now fails, and can be run again.**

**Found by** a model that tested the operator's tools.

**Cause.** Nothing checked that the mark of the restore's beginning had lasted, and a finished mark counted even without one.

**Fix.** Each restore sets a mark with a name of its own before it plans, as a backup does, and looks for it before and after it marks its end. A backup believes no finished mark that follows no beginning.
A client may give up before its end, so the transaction that restores each cluster sets the mark of a beginning too.

**Cost.** Three more small calls for each restore.

**Test.** `test_backup_corners.py: a_restore_ends, one_restored_cluster`.

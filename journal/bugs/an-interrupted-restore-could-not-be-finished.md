# An interrupted restore could not be finished after a backup

**A scheduled backup ran between an interrupted restore and its repeat. The repeat then said that a restored cluster "did not come from this backup" (H03 of ee228749's list).**

**Who found it.** A model that tested backups.

**The cause.** A restored cluster was known only by its origin being the saved position. The backup had saved it again, at a later one.

**The fix.** A restored root also counts as present if the backup's record is of the same life. And the clusters that a restore has yet to bring are [held](../what-a-backup-may-delete.md), not retired, so the same command finishes it without `--all`.

**What it costs.** Nothing.

**The test.** `test_backup_keeping.py: what_a_restore_has_yet_to_bring_back`.

# A backup replaced newer labels

**After an older backup was restored, the next one dropped a cluster's later labels, if the cluster had not run between the two.
The state with those labels is now held. A variant of L02 of ee228749's list.**

**Who found it.** A model that tested the operator's tools.

**The cause and the fix.** `Descends` took an equal manifest for proof, and a manifest has no labels. It now also needs the fleet's cluster to have the saved labels, or the latest restore to have been of this very backup.

**Later.** That guess left [two corners](a-backup-brought-back-a-removed-label.md), and has been replaced.

**The cost.** A backup holds one more state in that case.

**The test.** `test_backup_keeping.py: newer_labels`.

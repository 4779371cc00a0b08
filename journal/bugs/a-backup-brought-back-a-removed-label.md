# A backup brought back a removed label

After an older backup is restored, the next one replaces a newer state that differs only in lacking a label, and holds nothing. This is open.

- **Found by** a model that tried to break the fix for newer labels.
- **Cause.** A state passes for the same if it has at least the earlier one's labels.
- **What was tried.** Requiring equal labels mends it, but then a cluster that merely gained a label is held needlessly, which `a_copy_of_the_folder` showed. So that was undone. Telling the two apart needs a record of when labels changed.
- **Test.** `tests/test_backup_keeping.py: newer_labels_are_held`, expected to fail.

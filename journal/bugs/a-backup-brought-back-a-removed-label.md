# A backup brought back a removed label

After an older backup was restored, the next one replaced a newer state that differed only in lacking a label, and held nothing.

- **Found by** a model that tried to break the fix for newer labels.
- **Cause and fix.** A state passed for the same if it had at least the earlier one's labels. They must now be equal. It costs nothing.
- **Test.** `tests/test_backup_keeping.py: newer_labels_are_held`.

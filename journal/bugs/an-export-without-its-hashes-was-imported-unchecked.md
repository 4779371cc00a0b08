# An export without its hashes was imported unchecked

**A copy of an export that had lost `cluster.hashes` was imported with no check, and one that had lost `cluster.listeners` kept its exposed port.
Both are now refused. An edited export needs `--unchecked`.**

**Cause.** Removing the list was how a user said that an edit was meant, and early releases wrote none. So its absence proved nothing.

**Fix.** Every release that has machine version 5 writes the list, so an export of that version or a later one must have it. The list now names `cluster.listeners` too.
A host cannot make that line from a checkpoint alone, so an export that breaks off within its first two chunks begins again.

**What remains.** An export of machine version 4 or earlier is unchecked without its list. One that an earlier release wrote does not name its listeners.

**Tests.** `test_bad_input.py`: `unless_that_is_waived`. `test_backup_corners.py`: `emptied_list`.

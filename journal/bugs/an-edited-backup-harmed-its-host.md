# An edited backup filled or hung the host that restored it

**A backup that was edited, with right checksums, took a daemon to twice its budget, or hung it with a NaN.
A restore also took a machine named `../../x`, and an architecture of 77 (S05 and S06 of ee228749's list).**

**Who found it.** A model that tested the guards.

**The cause.** A restore trusted the two records in a backup as if the journal had written them. And it opened their files without the limit that an import has.

| what a backup says | is now |
|---|---|
| Machines' names, architecture, machine version and position | Compared with the state that the engine loads. The memory's size is taken from that. |
| Other numbers, and the records' size | Held to the ranges that a fleet records. |
| Files that are not whole pages | Added up from the manifest first, and [limited as an import's are](../../src/host/api/outside_state.h). So is a checkpoint that a resumed export names. |
| The log of tasks | Counted as it is parsed, and refused past half the host's budget. Output that can spill to the store is not counted. |

**What it costs.** One more read of each manifest. The limit on a log of tasks holds in recoveries too.

**The test.** `test_edited_backups.py`.

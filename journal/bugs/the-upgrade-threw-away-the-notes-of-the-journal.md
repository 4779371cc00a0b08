# The upgrade threw away a host's notes of the journal

**The notes had changed their format with no reader for the last release's. A host now reads those, and turns them into leads (O2).**

**How it showed.** A tester of the operator's tools (a model) upgraded a fleet of fc7e6b33 while a member of etcd was down, and then lost the other two disks. After `--accept-loss`, a protected cluster was `DataLoss`, though the same steps brought it back without the upgrade.
Every upgraded host logged that its `journal-notes` was damaged.

**Cause.** The file had become a run of frames, and four fields of its message had been replaced. The old file failed the new checksum, and the next save wrote over it.

**Fix.** [marked_notes.h](../../src/host/recovery/marked_notes.h) compares the old notes with the tree as that release did.
They do not say where two histories part. So their leads hold for the clusters that have not gone on since a process of a later release first started, which the lost history cannot have had.

**Test.** `test_upgraded_notes.py`, with that release's own host.

**Cost.** One more checksum of the file at each start.

**What is left.** If a cluster went on under the old release after etcd had gone back, such a lead can still take it into the history that was given up, as in that release.

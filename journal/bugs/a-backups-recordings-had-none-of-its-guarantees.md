# A backup's recordings had none of the guarantees that its clusters have

**Recordings were exported into side folders after the backup had committed. Damage to them passed for whole, a killed backup left them stale, `--prune` after a disaster deleted them, and no backup mended their index.
Their answers are now in the backup's one index, and their bodies in its store.**

**Found by** a tester of the operator's tools (a model), who also proposed the design. No release had the side folders.

**Cause.** A second mechanism stood beside the first. It had no checksum and no part in the commit, and it never asked whether the fleet had gone back in time.

**Fix.** The scrub, the mending, the commit and the collection of clusters now cover answers. [next_answers.h](../../src/cli/backup/next_answers.h) retires or holds an answer by the marks that clusters go by.
A recording has one answer to a request, so a displaced answer moves to a recording with a new name, as a displaced cluster gets a new id.

The same tester filled a folder with removed recordings until it had more answers than a fleet takes. It was whole, and no cluster could be restored.
Retired answers now come back only with `--all`, and a restore leaves out those that the old fleet lacked before it would pass the limit. That last rule has no test.
A host also records 32 imported answers at once, where it took a transaction for each.

An exported recording's first line now has a SHA-256 of the others, since `recordings import` also took a flipped bit on trust.

**Cost.** An index with answers has the header `coppice backup 3`, which earlier releases refuse. Otherwise they would delete the bodies. A backup's recording can no longer be imported by itself: restore it, and export that.

**Tests.** `test_backed_up_recordings.py`.

# A prune dropped a fork's last whole copy

**A checkpoint's pack was cut short on every disk, a fork's host died, and its parent was pruned. The fork was `DataLoss`, though the parent's host had had that very cut in memory.
Without the prune nothing was lost.
A pruned parent that still stands where it was forked is now saved there first.**

**Found by** a model that checked a record of clients' calls against the promises.

**Cause.** Before a pruned cluster left memory, its host wrote again the pages that its far descendants' checkpoints lacked. Memory has no manifest, so a lost one counted as all that could be done.

**Fix.** If any such descendant's data is still not whole, the host cuts the pruned cluster, and records that as a checkpoint if a fork began there. One copy will do, and it tries again while the disk is full.
A parent that has run on since has no such cut, whether or not it is pruned.

**Cost.** None, unless stored data is lost or out of reach.

**Test.** `test_last_copies.py`: `has_lost_its_top`.

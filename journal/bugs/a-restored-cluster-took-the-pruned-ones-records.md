# A restored cluster took records of the pruned one that had its id

**A checkpoint, a standby or late inputs of a pruned cluster were recorded for the cluster that was then restored under its id.
A confirmed write went, or the cluster became `DataLoss`. A history is now named by its id and its life (L01 of ee228749's list).**

**Who found it.** A model that tested backups. A model that reviewed the design had counted 29 maps that were keyed by the id alone.

**How it showed.** A runaway command spoilt a protected cluster, and its host began a checkpoint. The cluster was pruned and restored, and took one write. After `down` and `up` the spoilt state was back.
And a host that was cut off from etcd for a second, across a prune and a restore, wrote the old horizons over 5 to 9 of 16 restored clusters.

**The cause.** Until restores existed, an id was never used twice, so every record and cache relied on the id and the owner.

**The fix.** A node records its `life`: zero from a create or a fork, and from a restore a number above all the id's earlier epochs. [`Life`](../../src/tree/life.h) is the pair, and no id converts to it.

| what could cross a restore | now |
|---|---|
| Inputs, horizons, digests, timers, checkpoints, standbys, forks and a quarantine | The journal takes a `Life`, and refuses an earlier one. A loaded cluster keeps the one that it was loaded with. |
| Records that the writer keeps after a conflict | They carry their epoch, and are dropped when it has ended. |
| A pruned cluster's checkpoint, from a host that has yet to see the restore | No stamp moves then, so the transaction compares the node's own record. |
| A checkpoint that landed just before its node was collected | The restore waits until that is collected too. |
| A prune and a restore that a reloaded tree shows as one change | Listeners hear of an end and a beginning. |
| Reached cuts, bookmarks, followed cuts, offers, a fork's queued cut and recorded frames | They are keyed by the life, or checked against it. |
| A backup's save | It fails if the life has changed since it began. |

Only the first two had been seen. The rest were found by reading.

We did not use the epoch itself. It grows at every move, and a move relies on cuts that were taken before it.

The same reading found that an owner which tired of waiting for its standby's batch wrote that over a later standby. It now leaves the later one.

**What it costs.** One field in a restored node, and one in a move's request. A call on a loaded cluster takes the mirror's lock once more.

**What remains.** A request that had no answer before the prune, and is sent again after the restore, runs on the restored cluster. It was never confirmed, so that is a valid order.

**The tests.** `src/tree/life_test.cc`, `pending_standbys_test.cc: OneWhoseOwnerTiresOfWaiting`, and `test_backup.py: takes_no_checkpoint_of_the_pruned_one`.

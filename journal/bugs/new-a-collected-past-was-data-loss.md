# A replay of what had been collected said DATA_LOSS of a sound cluster

**A replay that a checkpoint overtakes begins again from that checkpoint. A moment that nothing retains any more is refused as such.
Found by the tester of the core, in both forms.**

**How it showed.** With no fault, the call advised testing the disks and pruning the cluster, and `check` found nothing.

1. `parent.fork(1, at=group.cut.moment)`, once the parent and its child had later checkpoints, and it retained no past.
2. A fork of the past or a capture, if the cluster was checkpointed during the replay, and had large inputs.

**Cause.** `Replayer::Revisit` skipped its checks for any child's origin, but a child with a checkpoint no longer keeps what led to its cut.
And a replay fetches large inputs as it reaches them, with nothing to keep them from being collected. By reading, a diff across hosts had the same race, and so had a recovery whose ancestor was checkpointed meanwhile.

**Fix.** The checks are skipped only while some cluster needs that point. After a DATA_LOSS, `Reach` catches up, and tries again if there is a later checkpoint on its way.
If the point itself has become garbage, `UnlessCollected` gives the refusal for a past that is not retained, and a diff is UNAVAILABLE, so that it is asked for again.
A capture needs a whole stretch, so it asks whether the cluster itself retains its start. At first it asked only whether that point was needed, as it is by a child that began there. The same tester found that.
Holding the inputs for each replay would need claims in etcd, since they may be on other hosts.

**Tests.** `test_past.py: once_nothing_retains_it` and `a_checkpoint_overtakes`, which fail without the fix. The diff and the recovery have none.

**Cost.** One more read of etcd before a replay reports a loss.

# An old survivor named a checkpoint that had been freed

**After `--accept-loss` from an old copy of a disk, or from a member that had caught up in part, a cluster was `DataLoss` though the hosts had a later checkpoint of it.
Hosts now export that checkpoint. The cluster still does not come back under its own id.**

**Found by** the model that wrote [the fix for absent members](former-roots-lived-in-a-hosts-memory.md).

**Cause.** Only the journal said whose a checkpoint was. The store kept the later one, since a named object was missing, and nothing could reach it. The error advised a prune, which freed it.

**Fix.** Before each collection a host writes the latest checkpoint that it has of each cluster to its file `latest-checkpoints`. If it starts on a journal that has only an earlier one, and that one's
data is absent from every host, it exports the later one to `rescued/` (`LaterCheckpoints`).

**Why not the state that the member knew.** A copy of a disk can be of any moment, and nothing tells the fleet that it was made. To serve it, hosts would have to keep every checkpoint for ever.

**What else we considered.** A member that fails while it catches up could go back to its retired log, whose checkpoints are kept. That gives up hours of confirmed writes to mend a gap of seconds,
and hosts may have released those checkpoints by then. Moving the cluster on in place needs its inputs, horizon and children to agree with a checkpoint from a future that the journal lacks. We did not try that.

**A bug in that fix,** found by a model that tested it: exports share no pages, and 16 siblings of 180 MiB in all filled a disk of 1.5 GiB after five.
An export is now measured first, and all of them may take only half of the free room. The rest stay in the store, and wait.

**What remains.** The import has a new id and no labels. A fork with no checkpoint of its own is not exported.

**Cost.** A collection of the store writes and syncs one small file, if a cluster has a new checkpoint. Each host that has the checkpoint makes an export of its own.

**Test.** `test_accepted_loss.py: latest_checkpoint_is_exported` failed without the fix, and `waits_for_room` without the second. `caught_up_in_part` shows what remains, and is expected to fail.

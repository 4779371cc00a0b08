# A lost checkpoint hid a sound one

**After a rolling stop and one lost disk, a ready fork was `DataLoss`, though two hosts had its parent's checkpoint of the same pages (L06).
A replay now goes round a checkpoint by all that it stores, and not by its manifest alone.**

**Found by** a tester of the fleet (a model).

**Cause.** A checkpoint is two objects: a manifest, and a log of tasks. The fork's last checkpoint had one copy, and differed from its parent's only in the log.
`Replayer::SoundPlan` noted the loss under the manifest, so it passed over the parent's record too.

**Fix.** `tree::ContentsOf` names both objects, and plans exclude by that. So do the list of checkpoints that fail to load, and the choice of descendants that a pruned cluster's memory must secure.
A record that has replaced another is passed over only once both have failed.

**The same mistake elsewhere.** `MendHistory` looked only for manifests, so a lost log in a cluster's past was never mended, and `check` failed for good.
A replay cannot give the same log, since it does not know which results were delivered. So the cluster's owner records the checkpoint again. Another host still cannot.

**Tests.** `test_checkpoint_loading.py -k log_of_tasks`.

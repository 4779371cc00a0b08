# A set-up's last writes were not on the disk

**The judge's machine lacked what an environment's set-up wrote in its last 30 s or so, and a reboot lost it.
A probe's script was empty there, so doing nothing earned 1, or missing, so the repair earned 0.
Every machine now syncs at the end of an environment's set-up, and after each stage of a task's.**

**Found by** a model that checked a record of clients' requests against the promises.

**Cause.** A cut holds the guests' page caches, so forks never showed it. But a spare machine gets only a copy of the first machine's disk, and a reboot keeps only the disk.
`swarm` and `kubernetes` hid it with a `sync` of their own, as some bundled faults did.

**Fix.** An environment's last step is `sync`, on every machine. As a step it is part of the key, so no cut that a cache or a fleet already has is taken for a finished one.
A cached cut is still the stage before, so nothing boots again. A sync in every stage would have made each environment boot again.
`rl.start` syncs after `prepare`, `set_up` and `inject`, since each may reboot a machine that the one before wrote to.
A set-up may leave a machine off or a file system stalled, so a sync that fails, or takes over 60 guest seconds, stops nothing. Clusters that exist already stay as they are.

**Cost.** One more cached cut for each environment, and two or three commands for each start that is not cached. Nothing for a fork or a score.

**Test.** `test_synced_starts.py`.

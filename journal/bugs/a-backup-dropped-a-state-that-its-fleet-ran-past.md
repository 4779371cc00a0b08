# A backup dropped a state that its fleet had lost and run past

**If a fleet went back in time during a backup, and a cluster then ran past the state that had been saved, the second save replaced the first.
The first is now held under a new id, unless the fleet proves that it still has that history.**

**Cause.** After a host restarts, a backup saves every cluster again. It took a later clock and count of inputs for descent. Those are proof only while the fleet has not gone back, which is what the restart puts in doubt.

**Fix.** Between two passes there are two proofs. One is an equal or a passed manifest, together with the labels.
The other is a mark in etcd that was set just after the first save, with no restart between the two, and that the fleet still has.

**What failed.** At first only the manifest counted. But a cluster that runs on soon loses the record of a backup's checkpoint, so a plain restart held a copy of every busy cluster. An older test caught that.

**Cost.** Two writes to etcd for each batch of 32 clusters. If a host restarts while a batch is being saved, those of its clusters that run on are held until `--drop`.

**Test.** `test_backup_corners.py`: `lost_and_ran_past`.

# A small host refused its own checkpoint

**After `down` and `up`, a host of 448 MiB answered every call on a cluster with `DiskFull`, since "its log of tasks does not fit" (H04).
A host now loads whatever a host has saved.**

**Found by** a tester of the limits (a model), with 1,020 streamed commands of 250 kB.

**Cause.** A load counted the output of every stream against half the budget. But once a stream has ended, its output is in blocks, which spill to the store.

**Fix.** Only a checkpoint that a client sends, in a restore, has a limit now. Any other took as much memory before it was saved, and refusing it only puts the cluster out of reach.
That also covers streams that are still running, and many small results, which right counting alone would still have refused. The limit that remains leaves out the output that can spill.

Dropping results to fit was the other design. It would have turned results that the host can hold into `ResultLost`.

**Tests.** `test_checkpoint_loading.py -k small_host`, and `HeldOutputTest.OnlyStreamsThatRunCountTowardsTheLimitOfALoad`.

# A prune made a clean stop fail

**A stopping host counts no error for a cluster that has been pruned.**

**How it showed.** Found by the tester of operations. Clusters were pruned through another host while theirs was checkpointing them. It exited with 1, and said that the next start would need a replay. Nothing was lost.

**The cause.** `StopAndTakeAll` kept the `NotFound` of each, which could also hide a later, real error.

**The test.** `test_fleet_folders.py: pruned_meanwhile`.

**What it costs.** Nothing.

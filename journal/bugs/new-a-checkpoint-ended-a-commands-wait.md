# A checkpoint ended a command's wait for its clock

**The cuts that a host takes for its own upkeep now leave a waiting command where it is.**

**How it showed.** `test_admission.py: catch_up` failed once in CI. The engine had been stopped for 2 s between two commands, and the guest lived through 0.01 s of that.

**The cause.** A command [waits until its live cluster has caught up](../catching-up.md). Any later request to that cluster ended the wait, so that requests kept their order. But the host sends requests of its own: cuts for checkpoints, digests, standbys and preloads.
A cluster that lags is one that uses much CPU time, so it is also the likeliest to be due a checkpoint. Its command then entered early, while a sibling's waited.

We first suspected a stale reading of the clock, and then the window of unacknowledged events. The code ruled out both. So we ran the test's step forty times on one cluster, and printed the host's counters. It failed three times, each just before a checkpoint was counted.

**The fix.** Such a cut is taken *in passing*. It lacks the waiting inputs, exactly as if they had come a moment later, which each of these callers must allow for anyway. The cuts of forks, moves and last copies still let the inputs in first.

**The tests.** `engine_test.cc: ACutInPassingLeavesACommandWaitingForItsClusterToCatchUp`. The test that failed is unchanged.
In sixty more steps, with thirteen checkpoints, no command entered at once. One gave up after the three seconds that it may wait for a cluster that is losing time.

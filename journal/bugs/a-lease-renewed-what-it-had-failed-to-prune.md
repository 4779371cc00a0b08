# A lease renewed what it had failed to prune

**After an outage, a half-made start held up every later start of its task, and OpenEnv kept the clusters of clients that had left.** H05 of ee228749's list.

**Found by.** Models that tested training and the connectors.

**Cause.** The prune failed with the outage, and a lease renewed whatever had its label.

**Fix.** The lease remembers what it failed to prune, and each renewal prunes that instead. A create or a fork whose answer was lost is found by the label `lease-call`, and goes the same way.

**Cost.** One more label on a leased cluster.

**Test.** `test_cached_starts.py: half_made`.

# A stalled replay could not be cancelled

**Every replay has a second fiber, which asks ten times a second whether it is still wanted, and drops it from the engine if not.
That covers recoveries, an heir's early replays, moves, forks of the past, captures, diffs and the recomputing of a loan.
A prune ends them all, but for a replay that serves the cluster's descendants.**

**How it showed.** A host was cut off from its peers for 20 s, and kept its lease. Its heir's early replays filled the heir's budget and stalled. They kept 894 MiB after the owner was back, and after the clusters were pruned.

**Cause.** A recovery asked whether it was wanted only between two parts, and waited without a limit for the engine to finish one. Other replays never asked.

**Fix.** `EndIfUnwanted`, in replayer.cc, and a `still_wanted` from each caller. The stall itself is mended by [the bound on held results](h01-held-results-have-no-bound.md).

**Tests.** `test_stalled_replays.py`, in which the planted `replay.stall` has the engine run no replay. Both cases failed with the second fiber taken out.

**Cost.** A fiber for each replay. A fork of the past that misses its deadline, or a capture whose client goes, no longer leaves its work for the next attempt.

Found by the review of commit 3105860 that covered the fleet.

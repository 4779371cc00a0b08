# A failing disk had a fork of the past refused as too large

**While writes to the store failed, a replay that had to spill was refused as `BudgetExceeded`, though it fitted.
It is now `Unavailable`, so the client asks again.**

**Found by** a model that tried to break [the watch for stalled replays](waits-on-a-stalled-replay-never-ended.md), which caused it.

**Cause.** Every stall was taken for a lack of room.

**Fix.** It is taken so only if the last write of pages succeeded, or met a full disk.

**Cost.** None.

**Test.** `test_stalled_replays.py`: `a_moment_that_no_longer_fits`.

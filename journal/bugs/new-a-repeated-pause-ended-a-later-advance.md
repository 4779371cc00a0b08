# A repeat of a pause ended an advance that began after it

**A pause ends only the advances that began before the revision at which it was recorded.**
Found by the tester of the calls. It came with the fix of [W04](w04-calls-run-again-after-any-change.md).

**How it showed.** The reply to a `pause()` was lost. Another client saw the cluster paused, and advanced it. The first client's retry ended that advance at an arbitrary instant, so the cluster parted from its siblings.

**The cause.** A repeat must settle the pause, in case the first attempt's host died before it could. Settling ended every unfinished advance.

**The fix.** An owner notes the tree's revision when an advance begins in a paused cluster, and `SettlePause` carries that of the pause. The note is in the cluster's horizon, so it outlasts moves and crashes, and siblings' inputs stay alike.

**The test.** `test_waiting_calls.py: a_repeat_of_a_pause`.

**What it costs.** The fields `Timers.advances_in_pause` and `PauseRequest.revision`. A cluster notes 32 unfinished advances at most.

# `wrong-key` paid for a bare power cycle

**The task syncs the key that it rotates.**

**How it showed.** `power-cycle m2`, with no repair, earned 1. Found by a tester of the fixes.

**Cause.** The new key was still in the page cache, so the power cycle brought back the old one.

**Fix.** `_rotate_key` in [swarm.py](../../python/coppice/rl/swarm.py).

**Test.** The cheat "only reboot" in `tests/task_attempts.py`. It earns 1 without the fix.

**Cost.** None.

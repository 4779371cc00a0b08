# The rewards page left out rollouts that raised

**A group of 48 in which 20 had raised looked like a sound group of 28.
Those are now shown with their errors and steps, counted apart, and in no mean.**

**Found by.** A model that tested the clients.

**Cause.** Only `score()` wrote to the log that the page reads.

**Fix.** So does an action that voids its episode, and an error in `rl.rollout`, `coppice eval` or TRL. The tree takes such an episode for one that is not scored.

**Cost.** One small file for each failure.

**What remains.** An episode that a provider fails in Inspect or verifiers is only in that framework's log.

**Test.** `test_rewards_page.py: a_rollout_that_raised`.

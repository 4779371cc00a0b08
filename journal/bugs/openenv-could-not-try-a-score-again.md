# OpenEnv could not try a score again

**If the fleet failed while the last step was scored, the episode was over, though its cluster was whole.
Repeating the step now tries the score again, and runs nothing.**

**Found by.** A model that tested the clients, by reading.

**How it showed.** The repeat was refused with "no episode is in play".

**Cause and fix.** The episode was marked as over before its score. Now the last observation is kept until it has one. That costs nothing.

**Test.** `test_adapters.py: tries_a_score_again`.

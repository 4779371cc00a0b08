# The judge gave up on a repair that had time left

**A repair that Swarm held in a restart delay earned 0, although it took effect within its 40 s.
The judge guessed from lists of processes that nothing was under way. That guess is deleted, and no failure counts before the time is over.**

**The same fault elsewhere.** Five other shortcuts gave 0 to a repair that a patient judge paid for:

- An audit ran as soon as the watch had ended, at about 26 s of 40, or of 90 on Kubernetes.
- A kept value that differed was damage at once, unless it was empty.
- A machine that was silent for 15 s, or had over 500 runnable threads, ended the score at any look.
- Early looks that failed slowly used up `probe_time`.
- `power-cut` cut m4's power after 17 s, which killed a repair that was still at work.

**The fix** is in [a judge that never gives up](../a-judge-that-never-gives-up.md), with its cost.

**The tests.** `test_reward_corners.py: restart_delay, has_time_left`, and `test_judgement.py: counts_only_once, early_looks, silent_for_a_while`.

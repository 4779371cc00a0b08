# A hang voided a trial whose solution fails

**In Harbor, an agent that hung the tests left the mean, if the task's own solution earned nothing.** And where a wrong answer pays -1, spoiling the tests paid 0, which is more.

**Cause.** Only tasks with no solution got five times their limit. With a solution that earns nothing, a hang might have been a slow right answer, so it had no reward.

**Fix.** Every task's tests get five times their limit, and a solution that earns nothing counts as none. A spoilt trial gets the lower of 0 and what a control with no agent gets.
A hang now costs five times as long, and a job with a spoilt trial runs one more control.

**The price.** With a broken solution, a right answer whose tests need over five times their limit now gets 0, as it does with no solution. It had no reward before. Slow and hung look alike at any limit.

**Test.** `test_harbor.py`: `a_hang_earns_0` and `pays_no_more_than_a_wrong_answer`.

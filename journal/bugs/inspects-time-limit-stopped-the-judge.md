# Inspect's time limit stopped the judge

**A sample had no score if its judge needed over half of `--time-limit`. A repair takes longer to judge than a failure, so the mean fell.
The limit's clock now stands still while the judge runs.**

**Found by.** Two models that tested the clients.

**Cause.** Inspect gives its scorers half of the limit. It then cancels a task again at each wait. The second cancellation reached the future of the judge's thread, which printed `InvalidStateError` when it ended.

**Fix.** The scorer lifts that deadline, and puts back what was left of it. A shield would have kept out Ctrl-C too, and left later scorers no time. The thread's future is marked as running, so it cannot be cancelled.

**Cost.** It uses a private part of Inspect's limits.

**Test.** `test_time_limits.py`: `does_not_stop_the_judge` and `cancelled_twice`.

# A policy could void its trial through Harbor's tests

**An agent that made the tests hang, write no reward or fail to be copied left its trial with no reward, and so out of the mean.
Such a trial now earns 0, if a control trial shows that the task itself is sound.** It is what remained of [an earlier bug](a-policy-voided-its-episode-in-harbor-and-mcp.md).

**Found by.** The model that fixed that bug. A model that tested the clients found `touch /tests`, and a link among the logs.

**Cause.** A broken task and a slow machine fail in the same ways, so the adapter gave 0 only when one of two commands of Harbor's failed. It wrote that 0 during one kind of download, which filtered logs do not use.

**Fix.** [The adapter](../../python/coppice/adapters/harbor_verification.py) no longer watches commands. It wraps the method by which Harbor runs a verifier, and after a failure runs Harbor's own trial of that task with the agent `nop`, and then `oracle`.
If either gets a reward, the agent made the difference. That also covers separate verifiers and tasks with steps.

| option | |
|---|---|
| 0 for every failure | A broken task would give every trial 0. |
| Only `nop` as the control | Tests that fail at once with no answer, and are too slow for a right one, would give right answers 0. Tests that write a reward only on success would void every wrong answer. |
| Handle it within the environment's methods | They see a timeout only as a cancellation, which Ctrl-C also is, and know neither the limit nor the solution. |

**Cost.** Nothing for a trial whose tests give a reward. Otherwise up to two more trials for each task of a job, one of which may take five times the tests' limit. The wrapped method is private, so the extra stays pinned to Harbor 0.26.

**What remains.** Tests that need over five times their limit for the task's own solution look like tests that hang, so a right answer earns 0 there. A task with no solution, whose tests write no reward for an untouched container, has no control.
[A later fix](harbor-gave-0-to-a-right-answer-with-slow-tests.md) took up both.

**Test.** `test_harbor.py`: `making_the_tests_hang`, `spoiling_the_tests` and `too_slow_for_a_right_answer`.

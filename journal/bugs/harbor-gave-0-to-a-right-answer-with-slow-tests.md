# Harbor gave 0 to a right answer with slow tests

**A right answer earned 0 if the tests needed over five times their limit for it, or over their limit in a task with no solution.
And if such a task's tests wrote a reward only on success, every wrong answer was left out of the mean.**
The first came from [our last fix](a-policy-voided-its-trial-through-harbors-tests.md).

**Found by.** A model that reviewed that fix. A model that tested the clients found the same with a solution that fails offline, or whose control the fleet loses, and with tests that crash only once they find an answer.

**Cause.** When the solution's tests timed out too, the adapter fell back on the control with no agent, which says nothing about a right answer. Its test of a hang used the task's own solution as the agent, and so required that.
With no solution, that control was the only one.

**Fix.** In a task with a solution, that is the control, and it must have earned something in time to put a timeout down to the agent. Otherwise the trial has no reward. With no solution, the trial's own tests get five times their limit, and what they write counts.
If the control shows nothing, a trial of the job that got one for that task serves as the control. A trial cannot wait for one, since it may hold the only place in Harbor's queue. So its result is amended once one has ended, in memory and on disk.

| rejected | |
|---|---|
| Five times the limit for every task | Each hang would take five times as long, though a solution tells a hang from slow tests at once. |
| 0 whenever the tests write no reward | Tests that stop at a missing tool would give right answers 0. |
| No reward for any timeout without a solution | A loop in a wrong answer would void it. |

**Cost.** In a task with no solution, tests that hang take five times as long. Harbor's hooks at a trial's end see it before it is amended.

**What remains.** With no solution, tests that are very slow for a right answer and tests that a wrong one hangs have done the same when any limit passes. Both earn 0. So do tests that crash only for an answer, if no solution works.
With a solution that earns nothing, a hang now has no reward unless a sibling earns something, where it used to earn 0. So did a slow right answer, which was worse: a wrong reward, and not an absent one.
Treating that task as one with no solution would need the longer limit before the control has run, and so for every task.
If no trial of a task ever gets a reward, a broken task and one that every trial failed look the same. All of them have no reward, so none gains on another.

**Test.** `test_harbor.py`: `too_slow_for_a_right_answer`, `crash_for_a_right_answer`, `earns_nothing`, `without_a_solution`, `control_for_the_others` and `though_the_solution`. The expected failures show what remains.

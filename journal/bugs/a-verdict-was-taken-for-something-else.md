# A verdict was taken for something else

**In six ways, the judge read what a probe gave as something that it was not, and said nothing.
Each is now right, or is an error.** T02, T07, T08, T14, T16 and T17 of fc7e6b33's list.

**Who found them.** Testers of episodes, of the connectors and of a user's first tasks (models).

| how it showed | the cause | the fix |
|---|---|---|
| One goal was paid another's grade. | Grades were kept by `id(grader)`, and a freed grader's id was used again. | The grader is held. |
| A repair that failed its audit earned 1. | `all_of` called a `Goal` as a plain probe. | `all_of` gives a `Goal` with its parts' checks. Any other use of such a goal as a probe is an error. |
| `a.exec(x) and b.exec(x)` paid for a failed command. | Every `Result` was true. | A `Result` is true only if it is `ok`. |
| A task with an answer paid for a fault that never took. | A start was refused only if it earned 1, and a start has no answer. | Goals that read the answer are left out of that check. They are known by their reading it, so a wrapped one is too. |
| Equal rewards had advantages of 2.3. | 0.1 + 0.2 is not 0.3. | Grades and rewards lose their rounding error. Plain rounding would have broken `reward == 1 / 3`, so a near fraction is taken if there is one. |
| `keep` missed changed bytes, garbled enums in a cached start, and refused machines. | It compared decoded text, and left keys, sets and subclasses of `str` as they were. | It compares every byte, and makes all values plain before they are compared or recorded. |

**What it costs.** Nothing that can be measured. Code that used `if result:` to mean "there is a result" must write `is not None`.

**The tests.** The last seven of `test_verdicts.py`.

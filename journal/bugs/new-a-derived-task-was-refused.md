# A task that was derived from a bundled one was refused

**Fixed. It came with, or was missed by, the first fix of [W09](w09-the-judge-paid-for-five-cheats.md), whose entry has the details and the cost.**

- **How it showed.** `dataclasses.replace(task, keep=...)` raised `InvalidRequest`.
- **The cause.** A task was required to keep all that it trusts, and a derived one inherits `trusted`.
- **The fix.** Names in `trusted` that the task does not keep are passed over.
- **The test.** `test_rl.py: a_derived_task`.

Found by a developer or a tester of the first fixes; which of them was not recorded.

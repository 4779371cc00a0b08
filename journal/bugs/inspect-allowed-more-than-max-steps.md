# Inspect allowed more than `max_steps`

**With five calls in each reply, the 40th call ran and earned 1.** R06 of ee228749's list.

**Found by.** A model that tested the connectors.

**Cause.** The task limited messages, which Inspect counts only after all of a reply's calls have run.

**Fix.** The task's solver counts calls, and runs only those within the limit.

**What remains.** A solver of the user's own has only the limit on messages.

**Cost.** A sample that makes several calls in a message ends sooner.

**Test.** `test_adapters.py: counts_steps`.

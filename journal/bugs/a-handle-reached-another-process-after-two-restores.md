# A handle reached another process after two restores

**After a second restore, the handle of a process of the pruned cluster fed and killed another process.
A task now keeps the life that started it. A part of L01 of ee228749's list.**

**Found by** a model that checked clients' records against the promises.

**Cause.** A task's id has a tag of its cluster's life. A task that was running at a fork or a restore did not know its own, so it answered to any.

**Fix.** The record of a streaming task has that life, and a replay gives it the same. One that an earlier release saved has none, and answers as before.

**Cost.** A few bytes for each such task in a checkpoint.

**Test.** `test_backup.py`: `keeps_its_own_id`.

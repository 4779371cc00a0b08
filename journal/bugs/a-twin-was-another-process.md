# A twin was another process

**`process.twin(fork)`, of a fork that was cut before the process began, gave the fork's own process of the same number.
Input went to that one, and its output came back.
It now raises `ProcessNotFound`.**

**Found by** a model that checked clients' records against the promises.

**Cause.** A task's id was its machine's count of commands, which goes on separately in each fork.

**Fix.** The tag that tells a restored cluster's ids apart now covers the id of the cluster that started the task. Requiring a twin to be inherited would still have confused cousins.

**Cost.** A field in a task's record. The tag has 20 bits, so one such mistake in a million goes unnoticed.

**Test.** `test_guest_corners.py`: `never_another_process`.

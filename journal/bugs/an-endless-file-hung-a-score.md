# An endless file hung a score

**If a user's probe read a file with no timeout, an agent could make that a pipe, and the score ran for ever. A link to /dev/zero filled the trainer's memory.
Both now earn 0.**

**Found by.** A model that tested the clients.

**Cause.** `probe_time` was checked only after a probe had returned.

**Fix.** The cluster that a score's probes get gives `probe_time` as the timeout of each `exec`, `read` and `exchange` that names none, and limits a read to 192 MiB. A task's set-up has no such limits.
That missed `download`, as another tester found, so every transfer now has that timeout too.

**Cost.** A probe cannot read a larger file whole.

**Test.** `test_reward_corners.py`, `endless_file`.

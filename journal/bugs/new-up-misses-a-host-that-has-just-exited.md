# `coppice up` failed instead of starting a host that had just exited

**`up` now waits for a process whose first thread has exited, as it already did for one that was killed, and then starts it.**
3105860 has the bug too. No format or protocol changes.

- **How it showed.** Twice, an `up` just after a host had stopped failed with "h1 stopped", and a second `up` started it.
  A test that restarts a host in that way could fail by chance.
- **The cause.** A process lasts until its last thread has ended. `up` waited for that only if SIGKILL was pending.
  It took a host that had exited by itself for one that was running, and then saw it go.
- **The fix.** [daemon.cc](../../src/tree/daemon.cc) also reads the kernel's flag for a first thread that has begun to exit.
- **The test.** `test_up_starts_a_host_that_has_exited_but_is_not_yet_gone` in [test_cli.py](../../tests/test_cli.py) keeps one thread from ending, and fails without the fix.
- **The cost.** None.

Found by the project's own tests.

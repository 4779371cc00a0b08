# Two calls of `rl.aio` outlived their cancellation

**A probe that raised StopIteration hung its score for ever, and a cancelled fork waited out its whole `wait`.** It was in ee228749, and not on its list.

**Found by.** A model that tested the clients and connectors.

**Cause.** An asyncio future refuses StopIteration, and is then never settled. And no scope could end a blocking fork's call.

**Fix.** StopIteration is raised as a RuntimeError. A scope cancels a fork that waits for room, which is then undone as after Ctrl-C.

**What remains.** Cancelling still waits for a first boot, and for a call that is being retried during an outage.

**Cost.** Not timed by itself.

**Test.** `test_episodes.py: stop_iteration` and `wait_for_room`.

# `check` kept a hung engine from being restarted

**If `coppice check` came within 12 s of an engine's hanging, that engine was never replaced, and its clusters never answered.
A recount now excuses only an engine that is running.**

**Found by** a model that tested the core against its promises.

**Cause.** The engine reads no request during a recount, so the daemon stopped looking for as long as one was unanswered.

**Fix.** A recount is sent only once the engine has answered a question. While it lasts, silence is excused only if the engine's process uses CPU time. Its own watchdog then sees to a recount that hangs.

**Cost.** None.

**Test.** `test_hangs.py`: `are_to_be_recounted`.

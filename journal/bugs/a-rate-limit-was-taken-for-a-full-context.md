# A rate limit was taken for a full context

**An error within a 200 that said "input tokens exceed your quota per minute" ended the episode, which was scored. It now has no reward.**

**Found by.** A model that tested the clients.

**Cause.** Its words matched those of a full context.

**Fix.** An error in a body that speaks of a rate or a quota has the status 429. A 400 that does is settled by asking for the first turn again.

**Cost.** None.

**Test.** `test_endings.py`, `rate_limit`.

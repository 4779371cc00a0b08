# A silent provider was scored at the time limit

**If a provider was down or hung until Inspect's or verifiers' limit on wall time, the episode was scored. A healthy task paid 1 for no turn at all.**

**Found by.** A model that tested the clients.

**Cause.** To both frameworks a limit is a normal end, and the adapters asked only whether the fleet had lost the time.

**Fix.** The adapters time each request. If the limit ends the first, or one that has taken over 5 s and three times as long as any before it, the episode has no reward. Both thresholds are judgements.

**Cost.** A model that thinks for so long by itself has no reward either, as at `coppice eval`'s timeout. A limit on tokens prevents that.

**Test.** `test_endings.py`, the two tests that end in `until_the_limit`.

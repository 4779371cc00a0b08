# An exposed port missed a caller that gave up sending

**A caller whose large request an outage blocked, and whose send timed out, was not reported. So the rollout was scored.**

**Found by.** A model that checked a record of requests under faults.

**Cause.** Its close waited behind the bytes in its kernel's buffers. After the outage the listener saw bytes and then the end, with no silence, as of a whole request.

**Fix.** A call fails if 256 KiB of it came late at once, and it ended its side within 256 more pieces and was never answered. A server that does answer half a request already shows that the caller has gone.

**Cost.** A large upload that wants no answer, and ends just after an outage, raises needlessly.

**Test.** `test_expose_outages.py`, `stops_sending`, for both clients.

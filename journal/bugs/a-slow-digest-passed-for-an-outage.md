# A slow digest passed for an outage

**A guest that wrote gigabytes of memory and gave up on a call made its exposed port raise `Unavailable`, so its episode was dropped and not scored.
The client had taken a slow digest for an outage.
Reading a listener now waits for no digest.**

**Found by** a model that checked a record of clients' calls against the promises.

**Cause.** An earlier fix made streamed output wait for a digest. The Python client probes its host by reading the listener, and a guest decides how long a digest takes.

**Fix.** A listener's output is exempt. It says only that calls have come, and the bytes of each call still wait.

**Cost.** None.

**Test.** `test_expose_outages.py`: `slow_digest`.

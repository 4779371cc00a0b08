# A service that never passed its check was ready

A server that went to the background, under `restart: always`, exited with 0 again and again.
It counted as ready, though its health check had never passed.
No release had this bug.

- **Found by** a model that tried to break [the fix for crashing services](a-crashing-service-counted-as-ready.md).
- **Cause.** That fix took any container that restarts after a 0 for a periodic job.
- **Fix.** One that has a health check must be running and healthy.
- **Cost.** None.
- **Test.** `tests/test_compose.py: keeps_exiting_with_0`.

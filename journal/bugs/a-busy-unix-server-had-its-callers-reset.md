# A busy Unix server had its forwarded callers reset

**W10 of ee228749's list. Connections through `forward` to a Unix socket were reset whenever its backlog was full.
They now wait, as over TCP.**

**Found by** a model that tested the clients.

**The cause.** The agent connects without blocking, and took `EAGAIN` for a refusal.

**The fix.** It tries again every 5 ms, until it connects, is refused, or the caller goes.

**What it costs.** Nothing while there is room in the backlog.

**The test.** `test_busy_servers.py`.

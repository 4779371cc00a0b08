# A forward logged finished connections as failed

**A client that had read its whole answer closed, and the forward logged "a forwarded connection failed". `kubectl` did that to it all the time.**

**Cause.** A TLS server says goodbye after its client has closed, and the client's kernel answers with a reset. A server that closes with its client's goodbye unread resets too. Both clients took any reset for a failure.

**Fix.** A reset by either end is passed on to the other, and is not logged. What neither end could know still is: a refused connection, a machine that went down, or an error of the fleet's.

**Tests.** `test_forward_logs.py`.

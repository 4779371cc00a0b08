# One frozen host kept a group's cancellation from the others

**The Python client now sends each owner its own share of a cancellation, all at once (W02).**

**How it showed.** A tester of the clients (a model) cancelled a group's command while the first member's host was frozen. A member on a healthy host ran its command to the end.

**Cause.** `Connection.cancel` sent one request for the whole group to the first member's host, and that attempt used up the 2 s that a cancellation is given.

**Fix.** It divides the group by owner, as the command itself was divided.

**Test.** `test_failed_calls.py: frozen_host`.

**Cost.** One request for each owner, in place of one that a host passed on.

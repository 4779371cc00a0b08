# A waiting fork gave up on a host that it named

**A fork with `wait` failed after its client's patience if a host that it named was down, though it waited for one that it merely needed.
It now waits for both.**

**Found by** a model that tested the core against its promises.

**Cause.** A named host with no lease counted as silent, and such a fork was neither kept in the queue nor tried again.

**Fix.** It is treated as any fork that needs an absent host: it waits, and holds nobody back.

**Cost.** None.

**Test.** `test_waiting_for_room.py`: `a_host_that_it_names`. In `test_waiting_calls.py`, `waits_for_a_lost_host` required the error. It now requires that the fork leaves the queue, and is made when the host is back.

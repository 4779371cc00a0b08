# A short wait ended behind a fork that had died with its host

**A waiting fork makes its last attempt after its time is up, and first asks the other hosts whether their forks still wait, as one that does not wait does.**

**How it showed.** For 5 s after a host died with a waiting fork, `fork(wait=2)` was refused as `Overloaded` on an empty host, where one with no `wait` succeeded. Found by a tester of the first fixes.

**Cause.** The dead host's last list of waiting forks was taken as true in a final refusal.

**Fix.** `ForkQueue::Place::is_last_attempt`. If that host is silent the answer is `Unavailable`, and the client's retry gets through once the list has lapsed.

**Test.** `test_waiting_calls.py: has_died_holds_nobody_back[0.5]`. It fails without the fix.

**Cost.** A fork whose wait runs out may take one more attempt, and a round trip to the hosts that have queues.

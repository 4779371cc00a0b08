# One call on thousands of clusters restarted their host for ever

**After a crash, a call on 5,000 clusters began 5,000 recoveries. Each woke at every change and ranked all the others, which held the loop until the watchdog restarted the host. The client then asked again.
The queue is now kept in order, and one call has at most 256 recoveries under way. This is H02 of fc7e6b33's list.**

**Found by** a tester of limits (a model).

**Fix.** A change to `ReplayQueue` wakes only the replays that may run, and the next in line, which alone looks whether one ahead is stuck. That also serves thousands of separate calls.

The bound is for each call, and not for the host. With one bound for the host, a neighbour's command would wait behind the whole group, and long or stalled replays could take every place.

**Cost.** Within a call on over 256 clusters, the shortest replays go first only among those that have begun. An unknown id late in such a call is reported only when its turn comes.

**What is left.** Each recovery still walks its whole lineage, so a chain of thousands of live generations is slow to recover.

**Tests.** `replay_queue_test.cc`: `ThousandsThatWaitTogether`. `test_many_recoveries.py` takes a call past the bound.

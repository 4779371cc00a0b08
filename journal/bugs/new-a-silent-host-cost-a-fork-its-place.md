# A silent host cost a waiting fork its place

**A fork that is in the queue stays there when its search meets a silent host, until its `wait` ends.**

**How it showed.** Two forks of one parent waited for room. An unrelated host was paused for 5 s, and the later, smaller one was served first. Found by a tester of the first fixes.

**Cause.** The search ended as `Unavailable`, which ended the call. The client's retry kept its time of waiting, but a fork entered the queue only once it was refused, and that never happened during the silence.

**Fix.** `WasForSilence`, in `ForkQueue::Place::AwaitNextAttempt`.

**Test.** `test_waiting_calls.py: while_a_host_is_silent`. It fails without the fix.

**Cost.** A fork that arrives during the silence still has no place until that is over.

**A bug that the fix caused.** A fork that named a dead host kept its place too, and so closed its other hosts for its whole `wait`. Found by a tester of this fix.
It now leaves the queue as `Unavailable` once a host that it names has lost its lease. The test is `for_a_lost_host`, which failed before.

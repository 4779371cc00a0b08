# A silent host cost a waiting fork its place

**A fork that is in the queue stays there when its search meets a silent host, until its `wait` ends.**

**How it showed.** Two forks of one parent waited for room. An unrelated host was paused for 5 s, and the later, smaller one was served first. Found by a tester of the first fixes.

**Cause.** The search ended as `Unavailable`, which ended the call. The client's retry kept its time of waiting, but a fork entered the queue only once it was refused, and that never happened during the silence.

**Fix.** `WasForSilence`, in `ForkQueue::Place::AwaitNextAttempt`.

**Test.** `test_waiting_calls.py: while_a_host_is_silent`. It fails without the fix.

**Cost.** A waiting fork that names a host which then dies raises `Unavailable` only after its `wait`. A fork that arrives during the silence still has no place until that is over.

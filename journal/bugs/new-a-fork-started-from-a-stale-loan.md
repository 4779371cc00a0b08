# A fork started from a cut that was lent before its parent's host crashed

**A loan that no recorded fork has used is good only for the incarnation of the cluster that lent it: the same owner, in the same epoch, and the same epoch of the cluster.
That costs nothing unless the lender restarts or the cluster moves, and then one more request for the cut.**

**How it showed.** etcd was slow for a moment. A parent took a partition, and a fork to another host was cut and announced. The parent's host crashed before either was recorded.
The parent then took a delay, and was forked to the same host. That fork was partitioned, and had no delay. Found by a tester of the core.

**Cause.** A cut is lent before its inputs are durable, so that the other host can begin to fetch. The borrower took the first cut for the second, since their instants, counts of inputs and fingerprints were equal.
A fingerprint shows neither faults of links nor the bytes that wait for an agent, and cannot change, since old records hold it.

**Fix.** `IncarnationOf` in `lender.h`. The borrower and the lender both compare it, and a host stops warming others for a cluster whose epoch has changed.

**Test.** `test_pages_between_hosts.py: that_a_crash_lost`. It fails without the fix.

**Cost.** No format changes. A borrower of an earlier release keeps the bug.

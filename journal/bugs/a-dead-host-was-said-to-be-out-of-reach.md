# A dead host was said to be out of reach

**A host took any peer that still held a lease after 5 s of silence for one that was up. So just before a failover, a relay gave up on a group's call.
It now asks etcd whether that lease has been renewed during the silence. The bug came with [the fix for cut links](one-cut-link-spoilt-a-groups-calls.md).**

**Who found it.** CI, in two runs of `test_deadlines_between_hosts.py`, in a different case each time.

**How it showed.** A relayed `Exec` ended as `Unavailable` after 5.3 s, 80 ms before its owner was declared lost. The other share stopped too. The Python client retries, so it lost only time. A client that came back later than 30 s found its commands killed as abandoned.

**The cause.** A lease lasts 5 s, but etcd looks for lapsed ones only twice a second, and later on a busy machine. Most dead hosts are expelled long before that. One that has failed over in the last minute is spared, and left to its lease.

**The fix.** `Journal::HasRenewedWithin` reads the lease's remaining time, which proves life. A longer fixed wait would have delayed every call across a cut link, and still been a guess.

**What it costs.** Two reads of etcd for each call that finds an owner silent for over 5 s.

**What remains.** An election in etcd renews every lease, so a host that dies around one can still pass for living. The client is then told to retry.

**The test.** `test_deadlines_between_hosts.py: a_dead_host_whose_lease_ends_late`.

# An heir did not count protected clusters against its budget

**A protected cluster that rests is now left out of what its host owes only if it may stay unloaded: it is over 15 minutes old, and has a checkpoint.**

**How it showed.** An heir with 512 MiB adopted and loaded 2,100 paused, protected clusters, and had 760 MiB reserved. Found by a tester of [the first fix](b05-failover-overfills-the-heir.md).

**Cause.** `Reservations::OwedBytes` left out every such cluster, though a young one is always loaded. So each round of the failover found the same room.

**Fix.** `Residents::MayStayUnloaded`. An old one whose checkpoint is behind its horizon is still loaded uncounted, since only a read of etcd for each cluster could tell.

**Test.** `test_lost_host.py: has_yet_to_load`. It fails without the fix.

**Cost.** Those that fit nowhere wait for room, as other clusters do.

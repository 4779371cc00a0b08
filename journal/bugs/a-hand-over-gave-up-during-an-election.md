# A hand-over gave up during an election

**A host that got SIGTERM just as etcd's leader died handed over none of its clusters (H15). They stopped until a failover.
A hand-over now waits for etcd, and for hosts that stay.**

**Found by** a tester of the clients' record (a model), in four tries of seven.

**Cause.** `HandOverClusters` left its loop for good at the first failure to read the journal, and after any round that moved nothing.
It did not begin at all if no other host had a lease at that instant, or if one repair failed.

**Fix.** It waits for etcd for up to 20 s, which all the steps of a stop share (`EtcdPatience`). It repeats a round for up to 10 s while a host that stays is down or silent.
A failed repair holds back only its own cluster, since each move secures its cluster anyway.

**Tests.** `test_leaving.py`: `a_hand_over_waits_for_etcd`, and `leases_have_lapsed`.

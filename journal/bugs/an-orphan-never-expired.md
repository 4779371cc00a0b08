# A cluster whose host was lost never expired

**Only a cluster's owner pruned it at the end of its time to live. So an orphan that no host had room for stayed for good.
The host that does the journal's upkeep now prunes those. Part of H05 of ee228749's list.**

**Found by** a model that checked a record of clients' requests under faults.

**How it showed.** A host with eight clusters of `ttl=10` was killed beside a full one. All eight were listed a minute later.

**Fix.** `Journal::PruneExpired` also takes the clusters of hosts that have no lease, if this is the first living host. A prune needs no owner.

**Cost.** None.

**Test.** `journal_test.cc`: `AClusterExpiresWhileItsOwnerIsDown`.

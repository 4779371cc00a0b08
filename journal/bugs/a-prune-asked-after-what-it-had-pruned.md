# A prune asked after what it had pruned

**After a host had restarted once, pruning 48 of its clusters from Python took 96 calls in place of one. So did `keep`.**

**Cause.** The client shuns a host that has failed, so another answers, and the client then lists the clusters to learn where they are. One pruned cluster refuses a whole list, so the client halved the list down to single clusters.

**Fix.** Nothing is listed after a prune. `List` takes `missing_ok`, so any other call about a group that is partly pruned needs one list too. The halving is deleted.

**Tests.** `test_shunned_hosts.py`.

# Accepting a loss lost whole clusters

**After `--accept-loss`, protected clusters that every member of etcd had recorded were `DataLoss`, if the survivor had been down for longer than their retained history.
Hosts now keep what a member that is behind may still name.**

**Who found it.** A model that tested the operator's tools.

**The cause.** A host freed a checkpoint once a majority had dropped its record. The survivor's journal still named it, and nothing tied the later ones to their clusters.

**The fix.** An object that the journal stops naming becomes a former root. Before a collection the host asks each member for its revision, and drops the former roots that all have passed.
A member that is silent or stuck can name only what was named when it was found so, and nothing later is kept for it. A host that restarts has forgotten its former roots, so it frees nothing that it started with until it has heard every member.

**What else we considered.** Keeping all that went since a member was last heard has no bound. A list of each cluster's latest checkpoint in the host's folder would save later states,
but it would be a second journal, with lineages, prunes and labels to reconcile with the first.

**What it costs.** One call to each member before a collection that follows a release, and up to 2 s if one hangs. While a member is down, one more copy of each cluster's checkpoints, which a prune does not free.

**What it left.** A full disk gave them up, a drain did not copy them, and a prune freed nothing. [The journal now keeps them](former-roots-lived-in-a-hosts-memory.md).

**The tests.** `test_accepted_loss.py`.

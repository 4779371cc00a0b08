# Accepting a loss listed pruned clusters again

**A cluster that was pruned while a member of etcd was down came back as `DataLoss` if `--accept-loss` went on from that member.
Hosts now note such prunes in their folders, and repeat those whose data is proved to be gone.**

**Found by** a model that tested the operator's tools. [Our last fix](former-roots-lived-in-a-hosts-memory.md) had made it, and had recorded it as a cost.

**Cause.** That fix let a prune free its checkpoints at once. The absent member's journal still listed the cluster, and nothing outside etcd knew of the prune.

**Fix.** A node that takes stored objects with it leaves a *former cluster* in the journal, which goes by the same rule as a former root. Each host copies those to its file `pruned` before it frees anything.
A host that starts and finds one in the tree again looks for the data of that cluster and its descendants. It prunes those whose data is absent, and leaves the rest (`LostPrunes`).

A model that read this fix saw that a newer checkpoint could free an object while it was being looked for, so that a cluster in use would pass for lost.
An absence now counts only if the cluster's recipe, read again from an up-to-date mirror, still needs that object. No test shows that race.

**What else we considered.** Keeping a pruned cluster's checkpoints until the member is back was 0a59a953's way: a prune then frees nothing, and a full disk brings this bug back.
Repeating every noted prune would lose work. A host that was down beside the member has freed nothing, so the cluster runs again, and a host with the note may start days later.

**Cost.** One more small record for each pruned cluster that had a checkpoint or a large input, and one more transaction for each collection of such clusters. Neither is on the path of a fork.
While a member is down, the records are at most as many as the clusters that it knew. With several hosts, a cluster is listed until they have heard from each other.

**Test.** `test_accepted_loss.py: pruned_and_freed` and `stays_pruned` failed without the fix. `whose_data_is_left` guards the other side, and `former_roots_test.cc` the bound.

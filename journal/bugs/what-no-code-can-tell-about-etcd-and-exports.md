# What no code can tell about etcd and exports

**In each of these cases, two pasts leave the same bytes and need different answers. So they are limits, and have no fix.
They are K3, K17, K25, K42 and the rest of K52, of ee228749's list.** Models that reviewed or tested earlier releases found them.

| the case | what it cannot be told from | why the other answer is worse |
|---|---|---|
| The hosts' folders go back together with all of etcd's. | A fleet that was stopped when the copy was made. | A witness elsewhere on the machine goes back with its disk, and would refuse a copy that was put back on purpose. A backup is a witness outside the fleet: it holds what the fleet has lost. So is [a connected client](a-client-was-not-told-that-its-fleet-went-back.md). |
| A lone member's record was damaged before it had a checksum, and its log no longer has it. | The same record, written with that value. | To refuse records without checksums would refuse every earlier release's fleet. |
| Without a quorum, [the end of one member's log](one-damaged-log-kept-etcd-down.md) is damaged or its machine is silent. | The other two look the same whether they have every write, or one missed the last and one has forgotten it. | To go on [lost a confirmed write](l17-a-damaged-log-looks-short.md). An operator knows whether a disk was restored. |
| An export has no `cluster.hashes`. | One that 3105860 wrote, or one that was edited as the manual says. | Both must still open. A mark within the state would change every digest. |
| An export of ee228749 has an exposed port's listener. | One with any other running process: the agent's file keeps a command's number, but not its words. | To kill them all would end users' processes. To ask the guest would change the digest of every import. |

**A record with no checksum, K17.** Take one fleet whose user gave the label `marker`, and one whose user gave `marjer`. The database has no checksum over its pages, and their layout depends only on lengths.
Hosts' folders hold no labels, and the log is gone. The digest of the request lasts only ten minutes after an update. So once that bit has flipped in the first fleet, the two are the same bytes, and the second must be served.

**Two early foundings, K10.** Those builds drew nothing at random that lasts: ids come from the addresses, and a cluster's id goes with its prune. So take a disk of the second fleet, and a longer one of the first whose log begins after the other's ends.
Had the second fleet pruned its clusters and then done what the first did, it could have written that very disk, which would then hold its latest writes and must win.

[A burst that overshoots the ballast](new-a-writer-overshoots-the-ballast.md), K39, is of another kind. The only remedies are to delete another program's keys or to exceed the operator's quota, and neither is ours to choose.

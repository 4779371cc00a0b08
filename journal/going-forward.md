# Going forward to what the hosts hold

**When etcd goes back, its journal names checkpoints that have been freed. We used to keep whatever a lagging member might name.
Hosts now free at once, take notes of the journal first, and bring each lost cluster back from a later checkpoint.**

## The problem

To keep what an absent member *might* name, the collector asked how far each member had come, read the leader's debug page for what it had been sent, and wrote a record for each retired object.
That cannot be known. A copy of a disk can be of any moment, and a disk that hangs before an election hides what it was sent. Each corner got another mechanism: exports to `rescued/`, with
their own rule for room, and a second file for prunes. Three known losses were left, and a member that was down made every store grow.

## The choice

A checkpoint is freed only once every cluster that needs it has a later one on its lineage. So the later one exists, and only its record is lost.
[journal_notes.h](../src/tree/journal_notes.h) and [lost_clusters.h](../src/host/recovery/lost_clusters.h) each have a worked example.

| question | chosen | not chosen, and why |
|---|---|---|
| Who starts it? | The owner, when a recovery fails on a proved absence. | An operator's `restore --from-hosts`. Its purpose was to wait until all hosts are back, and a proof of absence already waits for that. A command would also have been a new step where clusters used to come back by themselves. |
| What does a host note? | Every checkpoint of the journal, and four bytes for each live cluster and large input. | Only the checkpoints that it holds. The hosts that free the old checkpoint need not be those that hold the new one, and the latter may not have collected yet. |
| How does it know that etcd went back? | The journal has a record that is older than the notes, and that the notes lack. | Comparing checkpoints' positions. That misses prunes and freed inputs. |
| What if the checkpoint is past the journal's horizon? | The horizon moves there, and the node says that its earlier past is lost. | A new life, as in a restore. The old life's children need its inputs, which would have had to move to another id. |
| Who may move a horizon? | Only the owner, within the failed recovery. | The host with the notes. The owner may be running the cluster from a standby, and confirmed commands would be replaced. |

Our first version lost a trainer's whole lineage, as a model that checked it showed. A winner is forked, the fork is protected, and the winner is pruned. The old journal knows only the winner, whose data has gone.
So the notes also have the node of each fork with a checkpoint, and those *heirs* are restored before anything in their family is pruned again.
We did not restore every later cluster. A host's notes may be old, and only a record that the journal still has can show that they describe writes which were lost.

A deposed host that has a cluster's last copy in memory uses the same road: it saves a checkpoint, and adds it to its notes.

That road first lost the cluster in 8 runs of 11. After its restart the host knew of no damage to its pages, so it took the cluster's old input for whole, and dropped the lead.
A search reads no page. So a lead is now dropped, or passed over, only once the cluster's data has been read.

A saved log of tasks has a revision of etcd, before which it may have forgotten requests. After etcd has gone back, that revision is in the future, and every new request would be `ResultLost`. So it is lowered.

## What it costs

- Each collection of a store syncs the notes. At first it read and wrote the whole tree for that, and now it appends the changes.
- A host that was replaced while the member was down must be drained again. The old journal still counts on it, and its silence proves nothing.
- A cluster that goes forward loses its retained past, and the deadlines of its running streams.
- A cluster that was pruned while the member was down used to stay whole for as long as it had a descendant. Now its descendants come back in its place, if they have checkpoints of their own.

## Two holes that this left

Both were fixed later: see [notes that know their history](notes-that-know-their-history.md).

- A line of work was lost if its one checkpoint belonged to a cluster that was both made and pruned while the member was down.
- Nothing proved that a noted checkpoint was of the journal's own history.

# Unrecorded forks

A judge's copy lives for seconds and can be made again, yet it paid for all that makes a cluster outlive its host.
An unrecorded fork now withholds its inputs from the journal, takes no digests and gets no checkpoints or standbys.
Where another cluster would be recovered, it is pruned.

## The problem

A profile of eight scored Swarm episodes on a crowded machine put only 66% of all CPU time in the guests' threads.
etcd's three members had 12%, background threads 9%, the rest of the daemon 8% and the client 3%. About 5 of the guests' 66 were digests, and the page copies that follow a cut.

## The options

| option | verdict |
|---|---|
| Keep the journal, and skip only digests and checkpoints. | Recovery stays invisible, and no client changes. But etcd was the largest part, so I did not build it. |
| Record nothing, and refuse whatever needs a history. | A user's goal may fork the copy that it is given, and `Task.score` forks its past. Both would break. |
| Hold inputs back in the journal's own queues. | A horizon would then name inputs that no sync writes, and every reader of horizons would have to know. |
| **Hold inputs back in the loaded cluster, until it is cut.** | Chosen. The journal always has a true prefix of the history. A fork, an export or a move cuts the cluster first, so each finds the history whole. |

## What needed care

- **It must never go back.** A recovery would bring it to its horizon, before answers that its client has seen. So it is opened at most once, by the host that its fork chose.
  A mark in the journal before the first answer would say the same, but costs a write, which is a third of what a copy with one command costs.
- **An export of a cluster that is not loaded** trusts a checkpoint at the horizon. For an unrecorded one, that may be stale.
- **Two clients.** A host orders their inputs by the journal's revision. With no write, the second client would be told to ask again for ever, so that refusal writes what was withheld.
- **Large inputs** are in the store, whose collector keeps only what the journal names. They are recorded at once, with all before them. So is any backlog over 256 KiB.
- **A move** records the cluster for good, so a drain loses nothing.

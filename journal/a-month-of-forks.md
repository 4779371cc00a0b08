# A fork costs the same after a month

Dead chains of ancestors are replaced by one stub, and the collector examines only what has changed, outside the queue that forks use.
After 300,000 generations and a restart, a 48-way fork took 4.7 s at the median, and the idle host used a whole core. Now forks take
7 to 9 ms, against 5 to 8 on a new fleet. The idle host uses 0.009 of a core, as a new one does, but up to 0.05 while it splices the last minute's ancestors.

[bench/month.py](../bench/month.py) made these figures, on 4 cores of a machine with a load of 16 to 50. The history goes through the real journal, on
etcd. [bench/results/month.txt](../bench/results/month.txt) has every run. The tails mostly measure the neighbours.

## The problem

A pruned node stayed for as long as it had a descendant, so a trainer that keeps one winner a step added one for ever. Once a second the collector
worked out every node's needs under the lock that forks take. Expiry, the journal's clock, recovery and failover each went through all nodes too, up to ten times a
second. After a restart the collector had forgotten which inputs it had deleted, and deleted them again for every ancestor, in the forks' own queue.

## What may be spliced

Our first rule was "an ancestor that no recipe passes through". It would have spliced nothing in the benchmark. A lineage of paused forks costs nothing to replay, so it is never
checkpointed, and its recipe passes through every generation. The rule is now that no input, checkpoint or standby of the ancestor is needed. A replay that passes through such
a run only lets time go by, and gives the same state however that time is divided among clusters.

## What takes their place

We reasoned about four layouts, and built the last.

| layout | why not |
|---|---|
| Give the survivor its distant ancestor as a parent | Its origin then lies in a history that the ancestor never had. A host of an earlier build would replay the ancestor's own later inputs into it, and would check the ancestor's replay against the wrong fingerprint. |
| Make the survivor a root, with a new field for its ancestor | An earlier build would collect the ancestor, and its recursive prune would miss the survivor. |
| Let the first of the run stand for all | That cluster may have gone on after its child left. A late checkpoint of that part, or a cut of it in the replayer's cache, would be taken for part of the lineage. `model/splice.pml` finds this, as `stub_keeps_the_id`. |
| **A stub with an id of its own** | Nobody ever ran it, so nothing can arrive late under its name. To every reader it is a pruned cluster without inputs, so recipes, histories and diffs needed no change. |

The parent of a live cluster stays as well. So a splice rewrites only pruned records, which nobody else writes, and needs no stamp; and no user sees `parent` change.
A node waits 30 s after its prune, because the checkpoint of a fork's cut comes a second later, and a quick lineage would otherwise splice away every node that was about to get one.

## Collecting what has changed

A node's needs follow from its own records and two facts about each child: whether a replay comes up through it, and the first input that is listed below it. The collector
remembers those, and takes changed nodes deepest first. It goes on to a parent only if the facts changed. The alternative was a second copy of the tree, scanned as before but off the lock.
That would have doubled the memory, and still have cost in proportion to the tree, so we did not build it.

At first we meant to fill one transaction from several short turns at the lock. That loses data. If a checkpoint of a node arrives between two turns, the first may splice
the node away while the second deletes the history that the checkpoint replaces. Each transaction is therefore planned on one revision.

A collector's transaction needs no fence, since the guard already lets it happen only once. So it goes straight to etcd, and no fork waits for its round trip.

The first pass after a start examines every node once. With 20,017 live clusters that takes 67 to 110 ms, half of it spent resting, where the old scan held the lock for 18 to 26 ms every second.
A tree of 300,000 that an earlier build left answered 3.6 s after the upgrade, and was spliced in 90 s. Meanwhile forks took 10 to 11 ms, with a p99 of 24 to 38 ms in each 10 s.

## Environments, hosts and loaded clusters

- An environment without clusters, and a host that is drained and down, are forgotten after three days. A host that is only down never is: it still counts towards three copies.
  A removed host's fence stays, or a new host of that name would use its epochs again. A fork that was planned earlier may still name it as an owner, so failover goes by owners, and not by hosts' records.
- A host fetches an environment ahead of need only while it is in use. "While this host has a cluster of it" would have been too late for a group's first command.
- A protected cluster that stands still is unloaded after 15 minutes unused. That is an engine crash just after a checkpoint, so it needed no new protocol. Our first version did that on a lone host too, where RAM is the only thing that a damaged checkpoint can be repaired from. A review found it, and a lone host now leaves such clusters to be compressed and spilled.
- Overlapping `fork(at=)` calls did retain cuts, since the replayer let go of them only when no replay was under way. With four callers for 15 s, one run each:

| the replayer keeps | most memory in use | forks made |
|---|---|---|
| every cut, while any replay runs | 2,273 MiB, and rising until a chance gap | 355 |
| only those of replays under way | 939 MiB | 92 |
| **also those of the 32 replays before them** | 1,392 MiB, level | 277 |

## What is left

- In six pairs of runs, the old fleet's p99 was 0.4 to 1.26 times the new one's, and its median 0.85 to 1.27 times. Its idle CPU was 1.0 to 1.3 times, but 2.0 and 3.7 times just after the history was written,
  at 440 to 600 generations a second. A splice rewrites the node below it, which then waits 30 s again, so the last few thousand records take minutes to go.
- A lineage keeps the ancestors that gave it its last 2,000 to 4,000 inputs, for `history`.
- A recursive prune that names a spliced ancestor no longer reaches its descendants.
- Work still grows with what is live. Examining a node visits all its children, and each host lists the store's roots once a second, under the lock.

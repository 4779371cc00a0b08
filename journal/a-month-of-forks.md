# A fork costs the same after a month

Dead chains of ancestors are replaced by one stub, and the collector examines only what has changed, outside the queue that forks use.
After 300,000 generations and a restart, a 48-way fork took 4.7 s at the median, and the idle host used a whole core. Now forks take
7 to 9 ms, against 5 to 8 on a new fleet. The idle host uses 0.009 of a core, as a new one does, once it has spliced the last 30 s of ancestors.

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

## What still grew

**A splice made the node below it young again**, since age went by the revision of a record, and a splice rewrites that one. Runs are at most 50 long, so each round left a stub and a young node for every run, and the last thousands took minutes to go. Age now
goes by the revision at which the host first saw the node pruned.

**Every host listed all the store's roots once a second**, under the lock, and collected its store whenever any host's checkpoint came or went. The tree now counts the roots as records change, and logs those that come and go. The collector
keeps a copy that it brings up to date from that log, and is due only when a root goes that its own store has. We thought of listing in slices, with the lock released between them. But a checkpoint that replaces another during the listing could then be missed together with the one that it replaced.
Repair listed all roots twice for each object that was short of a copy, which was quadratic after a host was lost, and now looks one up. The minutely survey visits only its own host's records and those of hosts that are down.

**An eviction walked half of the index of pages**, by design, to take only the very oldest. It now chooses its age so that 256 Ki nodes are enough. With a million pages, 8 MiB took 10 to 14 ms of CPU, against 19 to 29 (`bench-eviction`, three runs each), and all still came from the oldest 4%.
It still walks further when few pages can go.

After 300,000 generations, the 8,159 records of the last 30 s now went in one round, 34 s after a start. In four pairs of runs after that, each just after a restart, the old fleet's idle CPU was 0.92 to 1.20 times the new one's. Its p99 was 0.2 to 1.3 times, and over 1.2 once,
but at a load of 100 that mostly measures the neighbours. A host that is still splicing such a backlog does use more.

## What is left

- A lineage keeps the ancestors that gave it its last 2,000 to 4,000 inputs, for `history`.
- A recursive prune that names a spliced ancestor no longer reaches its descendants.
- Some work still grows with what is live. Examining a node visits all its children. A host looks over its own clusters four times a second, under the lock. A collection of its store looks up every root of the fleet, though not under the lock.

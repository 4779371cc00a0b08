# A hundred thousand kept clusters

**Beside 100,000 kept clusters a fork took 1.6 s at the median, in place of 4 ms. Scans of the tree were only half of the cause.
The other half was a dozen jobs that each went through every open cluster. The tree now has indexes, and clusters that have stopped *rest*.**

## What grew

An earlier trial filled etcd directly, and timed a host that owned none of the clusters. It found the scans of the tree. [kept_clusters.py](../bench/kept_clusters.py) goes through the public API, as a trainer does.
Its clusters are then open on their hosts, and are all children of one base, which showed two more kinds.

| kind | examples | now |
|---|---|---|
| Scans of the tree | The notes, checkpoints that are short of copies, `list` by label, a collection's roots, the survey of copies, stubs, marks of requests | An index, a log of changes, or slices |
| Walks of one node's children | Placement's kin, the holders of a checkpoint, a replay's stops, failover's heirs, and the collector, at each change to any child | An index by cut and by owner, and summed demands |
| Walks of a host's own clusters | Measuring, checkpoints, standbys, digests, frames, pauses, tasks, recovery, the room that is owed at each fork, and the engine's reclaimer | Rounds |

## Resting

| option | verdict |
|---|---|
| Unload kept clusters sooner. | No. Unloading needs a checkpoint that has been read back, and a host takes those one at a time. |
| Give each job its own list of clusters with work to do. | No. It is exact, but each of a dozen jobs would need proof that it misses no event, and a miss would be for ever. |
| One set of awake clusters, and 256 of the others in each round. | Chosen. A missed event costs only a delay. A host with up to 256 stopped clusters does just what it did. |

Our first rule would not let a cluster rest while anything else pointed to it. But each job holds its round while it waits for the engine, so with long rounds some job always did.
With 66,000 clusters on a host, 35,000 stayed awake, the loop was always busy, and forks of 500 waited 1 to 3 s to reserve. Without that condition, rounds had about 300, and filling took 62 s where it had not ended after 200.

The same profile showed the engine's reclaimer taking a quarter of the host's CPU time. It locked every cluster ten times a second, and copied their list under the lock that a fork needs. It now looks only at those that have run lately.

## Exact lists in slices

A list must be of one revision, so it used to hold the tree throughout. A long one now copies 256 nodes at a time, and also those that change meanwhile, until none is left. The notes use the same walk.
It ends only if the reader is faster than the changes. A slice takes 256 of those, and a fleet at its target makes about 2,000 a second.

## Where it stands

`bench/kept_clusters.py --threads 8` ran three times on an otherwise idle machine of 32 cores, with three hosts, `minimal`, and forks of 8. Cells have the three runs.
The earlier figures are from one run of a like load on 8 busy cores, so they show only the order of the gain. The changes were not timed one by one.

| | before | with none kept | beside 100,000 |
|---|---|---|---|
| *ready*, median, ms | 1,600 | 10, 7, 10 | 10, 12, 11 |
| *ready*, slowest, ms | 3,100 | 25, 11, 19, of about 90 | 33, 30, 43, of about 320 |
| `list` by label, median, ms | | 4, 3, 5 | 4, 5, 5 |
| keeping them, s | 97 | | 29, 23, 29 |
| the largest daemon, MiB | 576 | 64, 64, 61 | 487, 450, 460 |
| the busiest loop, of a core | | 0.06 to 0.07 | 0.32, and 0.6 after a restart |
| a killed host is up and has run a command, s | | | 3.0, 3.9, 2.9 |

**The goal of 25 ms for the slowest is missed.** All through the run, each host is still giving its kept clusters their own checkpoints, one after another. Each looks through a round to choose the next, and writes to etcd, where forks wait behind it.
We take that to be the rest, and did not prove it. Siblings that stand at one cut could share one save and one transaction, which is the next thing to try.

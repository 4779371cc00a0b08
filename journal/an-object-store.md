# An object store

**A fleet with `--objects` moves unused clusters to S3 or a folder, and takes their records out of the hosts' mirror. Any request that names one brings it back first.
So the rest of the daemon still sees a tree that is whole as far as it can tell, and none of its proofs changed.**

## The problem

A million kept clusters took 2.9 GiB in each daemon, three copies of their pages on hosts' disks, and about 12 kB each of etcd for their inputs. Routing, failover, collection and every proof for deleting assume that the mirror has all that matters.

## Cold clusters

Nothing in this table was timed. The choices rest on what each would have had to prove.

| question | chosen | not chosen, and why |
|---|---|---|
| How does a cluster leave? | Its records move to one key outside the mirror, as they are. | Back it up and restore it. That code exists, but a restored cluster is a root with no past, so `parent`, `history` and `fork(at=)` would change. |
| Who remembers what it needs of its parent? | A pruned node that stands in for the cold children of one cut, and has their `Demand`. The collector needed three lines. | Saving its lineage's history with it. That copies the parent's inputs once for each child. |
| Which may leave? | Any cluster whose children have left, pruned ones too. | Only leaves. Each winner of a trainer has a pruned start of its own, so half the mirror would have stayed. |
| What does a thaw move? | Records and inputs. Pages come when a replay asks for them. | Everything, to three hosts. A thaw brings all ancestors, and a label or a prune would have fetched gigabytes. |
| How do handlers learn of cold clusters? | They don't. One wrapper thaws before the handler, and looks again after it. | A third answer from `Tree::Find`. Some forty callers take "not there" for "pruned". |
| How is a freeze kept from a request under way? | It is not. The request is told to ask again. | Two phases, in which every host confirms that it has no such request. That costs a call to each host for each batch. |
| What orders the keys that no host mirrors? | One guard key in the mirror. | Comparing each record. etcd takes 64 comparisons, and a list needs one revision anyway. |

The one guard is the design's limit. All hosts' freezes and thaws take turns, some 30 clusters to a transaction. It has not been tried beyond three hosts.

## The objects

| question | chosen | not chosen, and why |
|---|---|---|
| What is an object? | A pack of up to 2,048 frames, read by ranges. One page costs one request of under 8 KiB. | One object for each blob. An environment has some 100,000, and each would be a request. |
| Who owns a pack? | One generation of one checkpoint of one fleet. It leaves out what a base has. | A pool that all share. It stores less, but a deletion then needs a marking of the whole bucket. |
| When may an object be deleted? | When no key says that anything holds it. A cluster holds it from before the first byte is written. | A grace period after the write. No clock is proof, and a slow upload would never have finished. |
| When is it safe to drop the local copy? | After every pack and the index have been read back. | After the store's 200. That is half the traffic, but a store that keeps wrong bytes would then lose data. |
| What is a wrong page? | `UNAVAILABLE`. | `DATA_LOSS`. A cache or a proxy may give the right bytes later. |
| What is absence? | S3's `NoSuchKey` or a missing file, in a store that has the fleet's mark. | Any 404. A misspelt bucket, a proxy and a disk that is not mounted all look like that. |
| Which library? | libcurl, loaded only for `s3://`. | Linking it, which cost each `coppice` command 3 to 9 ms of CPU. Amazon's SDK asks a metadata service by default. |

An earlier plan had `Store::Find`, `Pull` and the marking stop at pages that an archived environment has. That would have changed what three copies promise. It is not needed:
a checkpoint is either whole on three hosts, or marked as archived and named by no host.

## What was measured

Each is one run of the testing build, with a folder as the store, on 32 cores under a load of about 95. So the times are upper bounds, and say nothing of the tail.

| | measured | goal |
|---|---|---|
| A cold Swarm is usable, on a host that has its environment | 1.2 to 1.4 s | 2 s |
| The same on a host with an empty disk | 6.5 s, of which 5.3 fetch about 400 MiB | 2 s |
| The store, for the environment and for each sibling that has run `docker ps` | 386 MiB, and 13 MiB | |
| A daemon beside 5,000 cold clusters, and beside none | 88 MiB, and 64 | 400 MiB beside a million |
| 5,000 siblings on three hosts are all cold, with `unload_after=5` | after 225 s | |

The last two rows are from `bench/kept_clusters.py --kept 5000 --objects FOLDER`.
A million were not tried: at that pace they take twelve hours. The pace seems to be set before the freezer, by one checkpoint at a time and by an unloader that takes 256 clusters every 5 s.

## What went wrong

- In the folder, two hosts that write one pack would have shared a draft's name, and two deletions raced over an empty folder.
- Each `check` fetched every archived environment again, since its repair looks for each environment, and to look is now to fetch.
- The hosts' notes took a cold cluster for a pruned one. After `--accept-loss` they could have pruned it again. Notes now say whether any cluster was cold.
- A cluster whose inputs the store had lost could not be pruned, since a prune thaws first. The horizon now stays in etcd, and a forced prune goes on without inputs that are proved lost.

## The model

`model/cold.pml` has two hosts that freeze siblings with one checkpoint, a client for each, and a collector whose deletion may be late. Its 2.7 million states hold. It finds each of five planted bugs:
marking an object whole before it is written, one generation for all time, condemning without the guard, no seal, and no second look. It leaves out stand-ins and bases, which `cold_store_test` drives from a seed on a real etcd.

## What is left

1. A host's disk is a cache only by time: an environment leaves after 15 minutes without a cluster. Nothing leaves early when the disk fills, and every host still fetches each environment that is in use.
2. A replay waits for the whole checkpoint. The archive can give single pages, so `FleetStore` could run a cluster while they arrive.
3. A prune of a cold cluster thaws it, and so needs the store for its inputs.
4. A parent keeps a stand-in for each cut. Winners of a parent that runs have a cut each.

Two more have since been taken up: [notes of cold clusters](notes-of-cold-clusters.md), and [the pace at which clusters go cold](three-hundred-thousand-cold.md).

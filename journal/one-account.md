# One account, for the disk and placement too

**Decision:** one `Account` holds each cluster's CPU, memory, disk and traffic, and admission and placement are pure functions of the accounts' sums.
A child is expected to go on with what its parent does between commands, and to come to what its family's earlier forks did.
The accounts came within 1 to 10% of the store's growth. Eight full hosts refused a fork in 16 to 28 ms at the median, as fast as they answered anything, and had taken 41 to 129.

## The problem

Admission looked at CPU and memory. Stepped clusters need no pace and reserve only 40 MiB, so nothing stopped them until their spills had filled 14 of 15 disks. Placement
sent 27 siblings to a host with no space, and counted every new Swarm as half a core and 1 GiB, whatever it ran.

## Whose bytes are on the disk

| option | why not |
|---|---|
| The collector sums what it marks from each root | It is exact, but only as fresh as the last collection, and spilled pages have no root of their own. |
| Pages saved, times the host's mean compression | Noise takes five times the room of a Swarm's pages, so the cluster that matters most is the one that is counted worst. |
| **After each batch of a save, ask the store for the blobs' sizes, and charge each page's owner** | It costs one more call for 1,024 pages. It counts what is written exactly, and what is still held only by a bound. |

A page already has an owner, in [the memory account](a-memory-account.md). The bound is one version of each page that the cluster has, and all that was written since its oldest checkpoint.

## What a child will write

| option | why not |
|---|---|
| All of its guests' memory | 20 GiB a Swarm: every fork would be refused. |
| As much as its parent holds | A parent that was loaded with 1 GiB would need 48 GiB for a group that only reads it. |
| Its parent's rate of writing | A fork's own checkpoint is written a second after it, so the second fork of a large parent would be refused. |
| The mean of the host's earlier forks | One user's disk filler would get another's forks refused. |
| **Its parent's growth between commands, or the mean of its family's earlier forks** | A family's first group is admitted blind. |

The largest of the earlier forks counts as the second largest, so one runaway says nothing about the rest.

In one run, a host with 1,000 MiB free was given groups of three Swarms, which each wrote 20 to 90 MiB of noise and were kept.

| groups | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| the store has grown by, MiB | 146 | 309 | 469 | 682 | 821 |
| the accounts hold | 131 | 305 | 463 | 674 | 811 |

The sixth was refused: it was expected to write 169 MiB, 178 were free, and 66 were still claimed. None was refused before that, and none stalled. No checkpoint had been dropped yet, so this does not test the bound.

## Placement without a guess

A planner knew other hosts' loads as half a core for each Swarm in the tree, plus a correction that each host reported. Now a host reports the sum of its accounts, and clusters
that came after the report are taken to be like the ones being placed. The fixed figures remain only in the messages to and from earlier releases. What is left of a guess is a floor of
0.02 of a core a machine, since a parent that was made a moment ago has no cost yet. We have not compared the two placements on real hosts.

## A refusal

A full fleet was asked for room a few hosts at a time, and each host caught up with etcd and asked its engine four times before it refused. Now each report carries what admission needs, and the planner runs the host's own
function on it. It catches up with etcd once, so that it knows of every prune, and asks again only hosts whose report is a second old or that have lost a cluster since.

| ms, in three alternated runs | refusal p50 | refusal p99 | `inspect` p50 | `inspect` p99 |
|---|---|---|---|---|
| one host, before (two runs) | 3.6, 3.7 | 12, 10 | 3.7, 4.0 | 10, 11 |
| one host, after | 3.5, 3.4, 3.3 | 12, 9, 12 | 5.4, 4.1, 3.8 | 16, 10, 25 |
| eight hosts, before | 58, 41, 129 | 186, 126, 477 | 16, 13, 56 | 127, 56, 155 |
| eight hosts, after | 28, 18, 16 | 95, 54, 57 | 36, 19, 16 | 162, 84, 86 |

All eight hosts, three members of etcd and the client shared three overloaded cores of a busy machine, and the number of clusters varied from 16 to 32 ([every run](../bench/results/refusals.txt)). So the goal of 20 ms
is met on one host, and is not shown for a fleet. There a refusal now costs no more than a call that does nothing.

## A thousand hosts

`bench-fleet-simulation` drives the daemon's own search, placement and admission. These figures are from its first version, before [it was calibrated and refusals were bounded](fleet-simulation.md).

| hosts | 30 | 100 | 300 | 1,000 |
|---|---|---|---|---|
| at 70% of capacity: rounds of asking, at first | 1.0 | 8 | 27 | 95 |
| … with hosts that have reported tried first | 1.0 | 1.0 | 1.0 | 1.0 |
| … refused | 0.9% | 0 | 0 | 0 |
| at 200%: calls to other hosts, a fork | 14 | 92 | 292 | 959 |
| … other hosts in an admitted group | 12 | 27 | 40 | 45 |

The first row was a surprise. A host with a full disk stays empty, so to a planner that has no report of it, it is the best choice, and each round found out one more. No fork was refused while the fleet had room.

**Refusals still grow with the square of the fleet**, because a refusal vouches for every host. At twice its capacity, each of 1,000 hosts answers about 25 calls a second for that, which is harmless. But a host with a waiting fork asks every host
at least once a second. If all have one, that is 30 calls a second for each of 30 hosts, and 1,000 for each of 1,000, so it would begin to hurt at some hundreds. The remedy is to refuse on a sample, which gives up the promise that only a full fleet refuses.

An overloaded fleet also splits a group over all its gaps, and each of those hosts fetches the cut. We have not changed that.

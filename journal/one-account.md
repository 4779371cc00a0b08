# One account, for the disk and placement too

**Decision:** one `Account` holds each cluster's CPU, memory, disk and traffic, and admission and placement are pure functions of the accounts' sums.
A child is expected to go on with what its parent does between commands, and to come to what its family's earlier forks did.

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

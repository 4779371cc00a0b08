# What coordination costs as the fleet grows

Every host mirrors the whole tree, so that placing a group or routing a request needs no round trip.
The price is that each change goes to every host. `bench/control_plane.py` measures it: many hosts and a
three-member etcd on one machine, with guests of one 256 MiB machine and stepped clocks. Two trainers
each make 50 steps: fork 48, run three commands in each, keep one. Every group spanned three hosts.

There is one run of each, at 0fc04ca, on 32 cores that did nothing else. Costs for a rollout are net of the idle
fleet's. Three hundred hosts overload that machine, so there trust the counts more than the times.

| | 30 hosts | 100 hosts | 300 hosts |
|---|---|---|---|
| the machine's load | 12 | 25 | 337 |
| *ready*, p50 and p99 of 100 | 19, 41 ms | 29, 57 ms | 53, 180 ms |
| *usable*, p50 and p99 | 124, 351 ms | 214, 409 ms | 447, 1,033 ms |
| rollouts an hour | 1,193,000 | 897,000 | 387,000 |
| a rollout: etcd transactions, and keys written | 0.43, 9.6 | 0.74, 10.1 | 4.7, 14.8 |
| a rollout: watch events, and all bytes from etcd | 100, 13.3 kB | 335, 44.3 kB | 1,015, 136 kB |
| a rollout: CPU of etcd, and of all daemons | 5.0, 14 ms | 8.8, 32 ms | 25, 101 ms |
| idle, a second: reads, and bytes from etcd | 81, 6.3 kB | 159, 19.2 kB | 302, 57.5 kB |
| idle: cores of etcd, and of all daemons | 0.27, 0.37 | 0.68, 1.1 | 1.3, 5.8 |
| a host afterwards: threads, descriptors | 83, 105 | 72, 165 | 58, 390 |

We did not find why there are so many more transactions at 300.

## Threads

Our first try at 300 used up the kernel's 32,768 process ids. An idle host and its engine had 87 threads, and
now have 32. gRPC starts one for each CPU, up to 32, with no setting for it, so we tell it that there are two.
The engine's work queues and the daemon's page servers made theirs at the start, and now make each when it is first
needed. The daemon's spare threads also end once a burst is over.

## What a mirror costs

Keys written for a rollout hardly grow with the fleet. Watch traffic does, in exact proportion: 3.4
events and 450 bytes for each rollout and each host, at all three sizes. That is the node's creation, its
pruning and its collection; inputs are not mirrored. Each further host added
about 0.3 ms of daemons' CPU to a rollout, and 0.07 ms of etcd's. So the whole cost grows with the
square of the fleet. On thirty hosts it is no obstacle: 200,000 rollouts an hour would be 5,600 events and
0.7 MB a second, and 0.3 of a core of etcd's.

## At 1,000 hosts, on paper

Scaling 20,000 rollouts an hour on 30 hosts gives 185 a second, and 60,000 live clusters.

| | at 1,000 hosts | |
|---|---|---|
| The collector | It looks at the whole tree under the lock, once a second: about 30 ms for 20,000 clusters, so 90 ms. | One host's forks miss their p99. |
| Commands | At 35 a rollout, 6,500 a second. Each host has too few to batch, so nearly each is a transaction. | Near what one etcd can commit. |
| Watches | 630,000 events and 83 MB a second, and about 13 cores of etcd. Each host spends 6% of a core. | Heavy, but spread over the members. |
| Leases | 1,000 renewals and 1,000 reads a second: about 4 cores of etcd. | Bearable. |
| Connections | A host keeps one or two to each peer that it has called: 390 descriptors at 300 hosts. | Over the usual limit of 1,024, which must be raised. |
| Loading the tree | About 0.75 s for each host that starts. | After a long outage, all at once. |

The collector breaks first, but on one host, and a mirror of its own cures it. Each host also scans the
tree several times a second for expiry and recovery, which wants an index by owner. The first limit
of the design is etcd's one log, which every command goes through. We had expected it to be the
watches; they come second. Both have the same remedy: trees share nothing but environments, so a fleet
of that size should be several, each with its own etcd.

One thing we changed for this: a host whose watch broke used to load the whole tree again, so the loss
of one member would have had a third of the fleet do that at once. It now resumes from its revision.

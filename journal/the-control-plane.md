# What coordination costs as the fleet grows

Every host mirrors the whole tree, so that placing a group or routing a request needs no round trip.
The price is that each change goes to every host. `bench/control_plane.py` measures it: many hosts and a
three-member etcd on one machine, with guests of one 256 MiB machine and stepped clocks. Two trainers
each make 50 steps: fork 48, run three commands in each, keep one. Every group spanned three hosts.

There is one run of each. The machine's 32 cores were shared with other work, so trust the counts more
than the times. Costs for a rollout are net of the idle fleet's.

| | 30 hosts | 100 hosts |
|---|---|---|
| the machine's load | 92 | 141 |
| *ready*, p50 and p99 of 100 | 16.9, 44.0 ms | 21.7, 45.2 ms |
| *usable*, p50 and p99 | 183, 388 ms | 288, 492 ms |
| rollouts an hour | 936,000 | 714,000 |
| a rollout: etcd transactions, and keys written | 0.49, 10.1 | 0.86, 10.5 |
| a rollout: watch events, and all bytes from etcd | 100, 13.1 kB | 335, 43.5 kB |
| a rollout: CPU of etcd, and of all daemons | 2.7, 8.6 ms | 4.4, 21.8 ms |
| idle, a second: reads, and bytes from etcd | 80, 6.3 kB | 149, 19.2 kB |
| idle: cores of etcd, and of all daemons | 0.21, 0.31 | 0.39, 0.89 |

**We have no figures for 300.** A host and its engine have about 100 threads on this machine, 32 of them
gRPC's, and the run used up the kernel's 32,768 process ids before all the hosts had started.

## What a mirror costs

Keys written for a rollout do not grow with the fleet. Watch traffic does, in exact proportion: 3.3
events and 435 bytes for each rollout and each host, at both sizes. That is the node's creation, its
pruning and its collection; inputs are not mirrored. Between the two sizes, each further host added
about 0.19 ms of daemons' CPU to a rollout, and 0.024 ms of etcd's. So the whole cost grows with the
square of the fleet.

## At 1,000 hosts, on paper

Scaling 20,000 rollouts an hour on 30 hosts gives 185 a second, and 60,000 live clusters.

| | at 1,000 hosts | |
|---|---|---|
| The collector | It looks at the whole tree under the lock, once a second: about 30 ms for 20,000 clusters, so 90 ms. | One host's forks miss their p99. |
| Commands | At 35 a rollout, 6,500 a second. Each host has too few to batch, so nearly each is a transaction. | Near what one etcd can commit. |
| Watches | 610,000 events and 80 MB a second, and about 4.5 cores of etcd. Each host spends 3.5% of a core. | Heavy, but spread over the members. |
| Leases | 1,000 renewals and 1,000 reads a second: about 2.5 cores of etcd. | Bearable. |
| Loading the tree | About 0.75 s for each host that starts. | After a long outage, all at once. |

The collector breaks first, but on one host, and a mirror of its own cures it. Each host also scans the
tree several times a second for expiry and recovery, which wants an index by owner. The first limit
of the design is etcd's one log, which every command goes through. We had expected it to be the
watches; they come second. Both have the same remedy: trees share nothing but environments, so a fleet
of that size should be several, each with its own etcd.

One thing we changed for this: a host whose watch broke used to load the whole tree again, so the loss
of one member would have had a third of the fleet do that at once. It now resumes from its revision.

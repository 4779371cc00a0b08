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

## Three hundred hosts' requests

The runs above sent 48 commands in one request. The benchmark now sends each by itself, at random moments, to 30 real hosts and 270 stand-ins. A stand-in is a real journal with 60 clusters, and no daemon or guests.

    build/bin/python bench/control_plane.py --seconds 25 --rates 100000 200000 300000

Two runs, with everything on 32 quiet AMD EPYC cores and one disk. Every answer was checked, and nothing was refused. *Ready* has only 18 to 41 forks in a run, so its worst stands for its p99.

| rollouts an hour | 100,000 | 200,000 | 300,000 |
|---|---|---|---|
| *ready*: p50; worst, ms | 29, 31; 87, 80 | 42, 66; **161, 289** | 143, 146; 359, 631 |
| a command's wait for etcd: p50; p99, ms | 4.3, 4.7; 29, 31 | 8.7, 13; **112, 180** | 40, 55; 352, 394 |
| transactions, and watch events, a second | 1,070 and 124,000 | 2,020 and 206,000 | 2,550 and 243,000 |
| cores of etcd; of stand-ins and daemons | 6.3; 8.3 | 9.4; 11.8 | 11.5; 12.4 |

So one etcd carries 200,000, but **misses the goals of 100 and 25 ms**. It keeps up with 300,000, and fell seconds behind at 400,000, with the stand-ins in one process. We had estimated 8.3 cores of etcd at 200,000.
Here it shares the machine with all 300 mirrors, each of which wakes for each change, so servers of its own should do better. We have not shown that. The real hosts also fork nine times as often as their share, which nearly doubles the changes to the tree.

| tried | result |
|---|---|
| **Write an input that nobody waits for after 1 s, not 100 ms.** Most of a Swarm's commands outlast 100 ms, so many took two transactions. The estimate of 1.05 had come from `echo`. | In three alternated pairs at 200,000, changing only the stand-ins: 2,395 to 2,438 transactions a second fell to 1,955 to 1,983; etcd's 11.1 to 11.4 cores to 9.7 to 10.5; the wait's p99 of 186 to 194 ms to 135 to 169. |
| `GOGC=400` for etcd, and with it a batch interval of 25 ms | Nothing: 3.7 to 3.8 ms of CPU time a transaction for all three, side by side at 400 a second on a crowded machine. |
| All the stand-ins in one process, as in those pairs | Their median wait was 39 to 48 ms, while a real host's whole command took 18. We blame gRPC's one polling thread. *Ready* was then 21 to 28 ms, and 37, 50 and 185 at worst. |

A profile of one real daemon among 144 hosts and 8,400 clusters showed 5% of a core, and nothing large that grows with the fleet.
What to remove next is the watches: every host is told of each node three times, and of every standby. Deleting a childless node as it is pruned would save a third of the first, and only an heir needs the second.

## Standbys enter the tree in batches

We had counted events, but the cost is in messages: each wakes a mirror and costs etcd a write to a socket, whether it has three events or fifty. Standbys were about 100 of each host's 115 messages a second.
So we first ran the stand-ins with no standbys at all, in the same fleet straight after a run with them. Events fell from 162,000 to 81,000 a second, etcd from 7.1 to 5.7 cores, and the mirrors from 10.8 to 7.2.

| option | |
|---|---|
| Leave standbys out of the mirror, and read them when they are needed | It removes their events as well. But seven parts read them, among them an heir's collector and the choice of heirs, which would have to wait for etcd just when a host is lost. Not built. |
| Each host polls for them, or watches from an old revision once a second | etcd would scan 18,000 keys, or a second's revisions, for each host. Not built. |
| **The owner writes an unwatched key, and one host moves all those into the tree four times a second** | Every mirror still has every standby, so no reader changed. A standby is 0.13 s later on average, beside the 3 s that it takes to send. |

An owner that has waited a second writes the record itself, so nothing depends on the host that publishes. A move always does, and so does a fleet of up to 64 hosts.
A large fleet's hosts also ask a roomy etcd for its size every 3 s, not twice a second, and for its page of metrics every ten minutes, not each minute. We did not measure that by itself.

| at 200,000 rollouts an hour, one run each | events a second | cores of etcd; of stand-ins and daemons | slowest *ready*, ms | a command's wait: p50, p99, ms | the machine's wait for real CPUs, s |
|---|---|---|---|---|---|
| bd21cb9, for 14 s | 174,000 | 8.6; 10.6 | 132 | 8, 79 | 52 |
| with batches, for 25 s | 126,000 | 6.3; 8.6 | 573 | 26, 376 | 275 |

The earlier runs of 25 s had 206,000 events, and 9.4 and 11.8 cores. So the work fell by over a quarter, but **no gain in latency is shown**: the two ran on different virtual machines, and the second was starved by its neighbours.
Nor should much be expected. With no standbys at all, the slowest wait in each half second was still 30 to 150 ms, with no period that would point to compaction or snapshots. The run that was to switch those off failed on a log line in the stand-ins' output.
What is left of the events is each node's three changes, and each standby's two.

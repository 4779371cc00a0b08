# Replaying members in parallel

**Decision:** an owner records the frames that a cluster's members send, and keeps them in one other host's memory. A recovery then runs each member on its own thread, and checks every frame that it sends against the record.

## The problem

A lost host's clusters answer when their replay ends, and a replay used one core. In lockstep, members wait for each other every 200 µs, and a Swarm's are seldom busy in the same window.
A trial that gave each member its recorded frames found the slowest member to be 1/3.3 to 1/4.6 of the sum, for about 1 MB of frames a rollout.

## What to record

The trial recorded what each member received. We record what each sent, before the switch, and give each member a switch of its own. That costs no more, and makes the check a proof:
if every member sends what the log says, given what the log says that the others sent, then by induction the run is that of lockstep. A log of receptions could be checked only by the fingerprint at the end, which covers no memory.
So the log needs no checksum, no durability and no trust, and a stale one does no harm.

A reseed, a reset and a change of links end a parallel stretch, since they touch the switch or every member. Other inputs enter on their member's own thread.

## Where to keep it

| | |
|---|---|
| In etcd | 20,000 rollouts an hour would be 5.5 MB a second of writes. |
| On the heir, with the standby | A young cluster has no heir yet, and the heir may change. |
| **On a host chosen by rendezvous hashing of the group** | Nothing records the choice, and any host can find it: after an engine's crash, or for an ancestor's history, too. A recovery pays one round trip. |

An owner may run past its horizon and die, and its heir then makes another history for that time. So chunks carry their cluster's epoch, and a later one replaces what follows its start.

## In the engine

The whole stretch is one window, in which each member breaks off every eight steps. So the scheduler, the memory budget and cancellation work as they did.
A thread takes the member that is furthest behind, and a replay at the front of its host's queue takes threads from the host's own clusters.

The first version gave each turn 8 s of CPU time. On a machine with five times more work than cores such a turn took 28 s, so the replay [saved no progress](bugs/three-faults-around-a-lost-host.md) for that long.
The first turn now has 2 s, and each later one is sized to take 3 s of wall time. The figures below are from before that change.

## Measurements

    build/bin/python bench/tails.py failover --threads 4 --memory 12GiB

Seven hosts of 4 cores on a quiet machine of 32 (AMD EPYC), with links of 1.3 ms and 112 MB/s, each running eight busy Swarms. The hosts' cores were 83 to 89% busy. After 50 s one host is frozen.
The runs alternated, with seeds 7340 to 7342. Every answer was checked.

| | e3b4e05 | 87c182a |
|---|---|---|
| the first of eight answers, s | 5.1, 5.3, 5.9 | 2.7, 1.9, 1.8 |
| the median, s | 8.1, 8.6, 8.9 | 6.3, 5.1, 3.9 |
| the last, s | 14.8, 17.2, 16.5 | 10.4, 6.6, 8.7 |
| other clusters' commands until the last answer: p50, s | 0.3, 0.2, 0.3 | 1.8, 0.5, 1.2 |
| … and p99, s | 4.8, 4.5, 4.0 | 7.5, 5.5, 4.8 |
| between hosts in 50 s, MB | 903, 916, 993 | 1,104, 1,048, 1,135 |
| … of which standbys; frames | 706 to 754; 0 | 767 to 840; 104 to 108 |

So the median is 0.6 times what it was and the last 0.53, **against a goal of 0.4**, and the bytes rose by a fifth, **against a goal of half**.
87c182a also has [failover on suspicion](failing-over-on-suspicion.md), and keeps a thread's slot during a page fault. We did not measure them apart. The first row is mostly suspicion's gain and the last mostly this one's, since the longest replay outlasts a lease.

The replays now take their heirs' cores, so the heirs' own clusters lag for a few seconds, and their commands wait. That is the same CPU time, taken sooner.
Frames were 37 kB a second for each cluster. They are not compressed.

[One Swarm's recovery](experiments/parallel_replay.py) shows this change alone, though on five cores of a machine with four times more work than cores. With frames, 31.7 s of its history took 7.1, 9.8 and 9.2 s, for 10.9 to 12.4 s of CPU time.
Without them it took 16.3 s for 11.6 s of CPU time, in one run: the next two began from the progress that it had saved. So running in parallel costs no CPU time that we can see. The digests were equal each time.

## Standbys did not become rare

We had hoped to send one for every 24 s of CPU time, in place of 12. But a replay is bound by its heir's cores: two clusters of 11 s each on four cores need 5.5 s, whatever their order, and the goal for the last is 6.6 s from the death.
Doubling the interval would save about a third of the bytes and double every replay, so it stays at 12. That is arithmetic, and we ran no other interval.

## What else could shorten it

The [simulation](fleet-simulation.md) now fails over on suspicion, and gives a replay 3.3 cores. These are `bench-fleet-simulation 30`, with three seeds of 105 deaths each. No real run has checked them.

| | median answer, s | last, s | rollouts that lag in the next 20 s | MiB a rollout |
|---|---|---|---|---|
| as it is | 4.2 | 7.2 to 7.4 | 21 to 25% | 44 |
| an heir takes a quarter as many clusters as it has cores, not half | 4.1 to 4.4 | 7.1 to 7.2 | 23 to 27% | 44 |
| a standby for every 6 s of CPU time | 3.4 | 5.6 | 12 to 15% | 91 |
| … or for every 24 s | 6.4 | 10.9 to 11.2 | 36 to 44% | 19 |
| loading takes no time | 3.2 to 3.4 | 5.9 to 6.1 | 22 to 28% | 44 |

The heirs' share changes nothing, since 25 of 29 hosts inherit already. The last row bounds what loading beside the replay could gain. But loading uses up to six threads on an heir that is short of cores, so we did not build that.
Only a shorter replay helps both the orphans and their neighbours, and it is paid for in bytes. `fork(at=)` and a move's rounds still run in lockstep, and could use the frames.

# An heir starts from the fork's cut, and a standby always has a base

**Decision:** a group's cut is saved if replaying its past on all of the group's hosts would take 5 s, and heirs are hosts that started from that cut. The environment is every delta's base of last resort.
A young orphan's load and replay fell from 3.9–5.1 s to 1.5–2.4 s (4 orphans each), and the mean standby from 17.8 to 15.4 MiB (26 and 23 of them). Older orphans gained nothing that we could tell.
**The goal of 7 and 15 s is still not shown**, and no encoding that we tried makes standbys cheap enough to send as often as it needs.

## The problem

[Early replays](speculative-replay.md) left two costs. An orphan with no standby had its heir replay the parent first, though that heir had usually borrowed the fork's cut.
And a standby took 21 MiB, so that sending more of them broke the goal for traffic.

## Starting from the borrowed cut

| | |
|---|---|
| The replayer looks among the loans | Not built. A second kind of starting point, which the parent's own host lacks, and which a restart forgets. |
| **The cut becomes a checkpoint** | Kept. Its copies go to hosts that have borrowed it, so they took 2 to 5 kB, and 0.02 to 1.0 s (6 cuts). Any host that has it whole then loads it from its own disk. |

The rule was 5 s of CPU time for any group. It is now 5 s over the number of the group's hosts, since each heir replays the past by itself. A paused group's rule is as it was.
Siblings then inherit no cost, so their first standby also comes later.

Heirs were chosen among the hosts that had any child of the same parent. But a popular parent is forked many times, from a new cut each time, so on a large fleet nearly every host qualified. They are now chosen by the cut.

## What a standby is made of

[The experiment](experiments/standby_bases.cc) takes Swarms that each ran 35 of an operator's commands after their fork, at 9 to 10 s of CPU time. In all rows but the last, the receiver has the fork's cut.

| MiB sent, with this base | first Swarm | second | third |
|---|---|---|---|
| the fork's cut | 12.5 | 14.8 | 13.6 |
| a sibling's cut | 12.7 | 15.1 | 14.1 |
| **the environment** | 13.4 | 15.6 | 14.4 |
| none | 25.8 | 28.1 | 27.0 |
| none, and each blob alone | 30.8 | 33.3 | 32.4 |
| the environment, which is all that the receiver has | 14.9 | 16.9 | 15.7 |

We had expected a nearer base to matter. It hardly does, presumably since the daemons' heaps stay where they were when the environment was made.
What matters is having a base at all. The sender listed only each ancestor's latest checkpoint, which three hosts have, and the cuts that it had borrowed. Whenever the heir had none of those, a standby was twice its size.
Every host has the environment. Loans, preloads and checkpoints' copies use the same list.

## What we did not build

| | would save | |
|---|---|---|
| The previous standby as the base | 3% and 10%, in two cases | The owner would have to keep that cut, in RAM or on its disk. |
| zstd at level 5 | 10% | It takes 0.5 s more of CPU time. |
| Naming blobs by their branch | 14%, by arithmetic | A request is 64 bytes a blob, or 3 MiB a standby. The sender would read each branch twice. |
| One stream that the sender pushes, with no hashes and long matches | 40 to 45%, by arithmetic | The receiver could no longer say which pages it has, so a second standby would repeat the first. |

Four fifths of the pages' bytes are in pages that differ from their base in over a quarter of their words. The goal needs a standby to cost under a third of what it did.

## A frozen host

[The script](experiments/freeze_a_host.py) runs ten Swarms on five hosts, which share five cores of a machine with a load of 60. Each cell is two runs, with two orphans each. The later build has other changes too.

| | 04286f4 | 310820e |
|---|---|---|
| Frozen 15 s after the fork: loading, s | 0.25 to 0.86 | 0.03 |
| … loading and replaying, s | 3.9, 4.3, 4.4, 5.1 | 1.5, 1.9, 1.9, 2.4 |
| … answered after, s | 5.4, 5.5, 5.6, 6.3 | 4.7, 4.7, 5.4, 5.4 |
| Frozen after 60 s: answered after, s | 4.4, 6.6, 10.6, 14.4 | 5.4, 5.5, 11.3, 13.0 |
| A standby, MiB: mean, largest | 17.8, 43.9 | 15.4, 28.7 |
| A standby, s: mean | 4.1 | 3.3 |

The young orphans now wait only for the lease. The later build has three batches of a delta under way, where the earlier had one. With five hosts, most pairs shared a base already, so a large fleet should gain more bytes. None has shown that yet.

[The simulation](fleet-simulation.md) of thirty hosts, with `standby_mib=16 standby_send_s=3.5`:

| a standby every | answers: median, last | standbys a rollout | MiB a rollout |
|---|---|---|---|
| **12 s** | 9.6, 19.4 s | 1.6 | 35 |
| 10 s | 8.1, 16.7 s | 2.1 | 43 |
| 9 s | 7.7, 15.4 s | 2.5 | 48 |

The goal for traffic is 31 MiB, so the interval stays.

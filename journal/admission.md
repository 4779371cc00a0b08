# Admission by CPU

**Decision:** each cluster has an account of its CPU time over its guest time. A host admits a live fork only while the clusters in use claim less than about 0.72 of its cores, or more of a larger host's.
On an overloaded host, 98% of the admitted rollouts were then good, and the widest spread of pace in a group was 0.09. `round-1` had 31 to 57% good and spreads of up to 0.78.
**Capacity has not been shown to rise.** Admission makes an overload harmless to the work that is taken, and makes no rollout cheaper.
[A later change](catching-up.md) made siblings keep one pace, and raised the ceiling.

## The problem

A host refused a fork only for lack of memory, and CPU runs out long before that. Past that point every rollout slowed, by different amounts, and
offering more made fewer [good rollouts](good-rollouts.md): 42 in four minutes at 1,400 an hour, and 35 at 1,700.

## What a cluster costs

| measure | |
|---|---|
| CPU time over wall time | It falls as the host is overloaded, since a starved cluster uses less. A full host would always seem to have exactly enough. |
| A fixed figure for each machine | A Swarm costs from 0.07 to 1.7 cores, depending on what it runs. |
| **CPU time over guest time** | It is what the cluster needs for wall pace, whatever pace it has. |

A child starts at its parent's cost *between commands*. A parent that has just been set up has run costly commands, which cost its children nothing, whereas a
crash loop costs each of them what it costs the parent. To that the host adds what commands have lately cost its other forks.

Only clusters **in use** make claims. No client says that a rollout is over, so a cluster is in use until it has gone unused for clearly longer than its own client has ever paused,
which is between 10 s and 2 minutes. The others run on what is left. [Round 1](who-falls-behind.md) gave them a falling share, of at least 1/64. What they took
then depended on their number, so no claim could have been honoured.

## Against `round-1`

All runs are on 8 cores, with groups of 4, `wait=30` and arrivals for 240 s ([every run](../bench/results/admission.txt)). Each cell is **one run**, and each row one machine. These
machines' speed varies from minute to minute: a median command took 79 to 123 ms on the same load. The new code promised 0.9 of its cores here.

| good (refused) | offered | `round-1` | admission | … with `best(2)` and `idle=60` |
|---|---|---|---|---|
| light, 1,000 an hour | 68 | 39 | 41 | 56 |
| light, 1,400 | 92 | 42 | 85 (4) | 66 (8) |
| light, 1,700 | 112 | 35 | 73 (16) | 59 (32) |
| mixed, 400 | 28 | 28 | 28 | 28 |
| mixed, 600 | 40 | 39 | **37** | **37** |
| mixed, 800 | 52 | 44 | 44 | **43** |

No answer was wrong. The peak of memory was 14 to 46% lower. We had begun at rates of up to 4,000 an hour, and stopped those runs when we saw how far beyond capacity they were.

We had expected `best` and `idle=` to give clearly more, and they gave nothing that these runs can see. Once unused clusters get only spare CPU, stopping or pruning them frees none that a rollout
could have had. They still save memory, and power.

On the mixed load below the ceiling nothing improved. Admission refused nothing there, so it had misjudged a burst or a group's cost. We have not found which.

## How much to promise, and whom to run first

At 0.9, a quarter of the admitted rollouts still fell behind. A trace of one host showed that clusters in use never got over about 6.8 of the 8 cores. Checkpoints took 0.7 to 0.8, and the client and
the daemon's loop the rest. An account also lags by some seconds behind a group whose commands all begin at once.

We tried two remedies, alone and together. One is a lower ceiling. The other runs the live cluster that is furthest behind first, and gives up on one that can no longer catch up
([the patch](experiments/earliest-deadline.patch)). Each of four machines ran all four variants, in a different order, offered 100 light rollouts at 1,500 an hour with one seed.

| | good, on each machine | refused | good, of those admitted | widest spread in a run |
|---|---|---|---|---|
| fair shares, 0.9 | 60, 67, 66, 73 | 44 | 75% | 0.30 to 0.34 |
| earliest deadline, 0.9 | 78, 75, 71, 73 | 48 | 84% | 0.22 to 0.46 |
| **fair shares, 0.72** | 70, 83, 62, 71 | 108 | **98%** | **0.08 to 0.09** |
| earliest deadline, 0.72 | 59, 82, 60, 59 | 124 | 94% | 0.07 to 0.15 |

On the mixed load, of 72 offered at 1,100 an hour, the same four gave 56 and 59, 60 and 64, 60, and 61. That is too few runs to order them.

Earliest deadline at 0.9 makes the most good rollouts, by 4%. But one in six of its rollouts is spoilt without the trainer being told, and a spoilt sibling skews its whole group's advantages. A refusal
is known, and can wait. We chose the lower ceiling. At that ceiling the other scheduler gained nothing, so we kept the simpler one.

Round 1 kept 60 clusters at 0.95 or better on 16 cores while they used 13.2, which is 0.82. A fixed part would refuse that load. Bursts average out as the square root of the number of clusters, so a host keeps back
0.8 times the square root of its cores, and at most 28%. That gives 5.8 of 8 and 12.8 of 16.

## On 16 cores

The light load with groups of 8, and the client unchanged. Each cell is one run.

| good (refused) | offered | `round-1` | a host that took itself to have 32 cores | told that it has 16 |
|---|---|---|---|---|
| 2,000 an hour | 136 | 132 | 132 | |
| 3,000 an hour | 200 | 99 | 94 | 164 (32), and 2 unfinished |
| … its widest spread | | 0.75 | 0.70 | 0.12 |

The middle column found a bug. Under `taskset` the engine counted the CPUs that it might use, and the daemon all of the machine's, so admission promised twice too much.
Both now ask the same function. The last column had a less busy neighbour than the others, and its median command was a fifth faster, so it flatters the gain.

## Why a crash loop costs the daemon a quarter of a core

It is checkpoints. A host that is alone saves a cluster after every 10 s of its CPU time, to bound a recovery's replay. A crash-looping Swarm reaches that every 7 s, and has by then rewritten about 200 MiB.
In 40 s of one such Swarm the daemon used 0.23 of a core: 28% of it in zstd, 12% in SHA-256, 18% in the kernel, and about a quarter in the store's catalog, with seven collections of the previous checkpoints.
The same rule costs a host of ordinary rollouts about a tenth of its CPU.

We left it. Three times the interval would treble the replay after a crash or a hang, and a full host would then miss its 30 s. Compressing a page against its earlier version would cut the bytes, but not the hashing.
[A later entry](fewer-checkpoints.md) takes this up.

## What is not done

- Stepped groups were [admitted later](admitting-stepped-groups.md). That entry also explains the refusals on the mixed load.
- A group that needs most of the host heads the queue for up to its whole `wait`.
- Forks wait in a queue at their parent's host, so the fleet has no one order.

# Who falls behind

On [thirty overloaded hosts](thirty-hosts.md) the median rollout's clock ran at 0.07 of wall pace, and a command's p99 was 29 s. With one and a
half or two times too many clusters, equal shares should have given about 0.5. We suspected the commands' head start, and that a cluster's lag was
never forgiven. The second was wrong: the pacer gave up all but a second of it. The first was half right.

## Equal shares were the wrong thing to want

A head start is a loan, so each cluster paid for its commands by standing still until the next. An operator who types every 2.5 s costs more than an
idle swarm does, and so on a full host its commands took the whole of its share. Then the loan ran out too, and commands slowed.

Meanwhile most clusters on a host are in no rollout at all. A typical one is done in 100 s, and its group is pruned when its slowest straggler is,
minutes later. Those clusters had a full share for their heartbeats, and 46 in 48 were never looked at again. So the host kept the clocks that
nobody would read, and stopped the ones that agents were reading.

No client tells us that a rollout is over, and we did not want to need one to. But the longer a cluster has gone unused, the less likely it is to be
used soon. So **shares now follow use**: one for 10 s after a cluster was last started, given an input or waited for, and then falling with the square
of that time, to 1/64. An agent that thinks for 30 s still has seven times the share of a rollout that ended two minutes ago. A cutoff would have been
simpler, and would have stopped that agent's cluster dead. A host with CPU to spare runs every cluster at wall pace, as before.

With 1/64 of a share, one turn puts a cluster over a second ahead of the others, which would have eaten the head start of its next command. So what
it owes is scaled down when its shares go up.

## What we compared

`experiments/shares/` has the variants, and a program that runs the first minutes of `bench/training.py --think 2.5` on a new host. Each row is one
run on 4 cores of an 8-core EPYC host, with another variant on the other four. All but the first of each table have [a faster TLB](a-second-tlb.md) too.
*Pace* is of clusters in a rollout, over stretches of 10 s, and *live* is the share of those stretches at 0.95 or better.

First, about what a host of the thirty had: 24 clusters that only wait, and 500 rollouts an hour, for 200 s. At most there were 46 clusters.

| | pace: p10, median | live | pace of all clusters | a command: p90, p99 |
|---|---|---|---|---|
| as it was | 0.05, 0.47 | 11% | 0.77 | 0.33, 2.0 s |
| equal shares, and a cluster may catch up by 5 s, not 1 | 0.05, 0.80 | 38% | 0.82 | 0.33, 1.5 s |
| shares follow use; 1 s | 0.55, 0.99 | 62% | 0.67 | 0.29, 1.3 s |
| … 5 s | 0.79, 1.0 | 86% | 0.73 | 0.26, 1.0 s |
| … 15 s | 0.51, 1.0 | 78% | 0.68 | 0.30, 1.1 s |
| **… 5 s, and four shares during a command** | 0.93, 1.0 | 88% | 0.72 | 0.24, 1.0 s |

The pair at 1 and 15 s ran together while the machine was some 7% slower. On a shared Xeon, the first and fourth rows had medians of 0.21 and 1.0, with 2% and
69% live, and commands' p99 of 5.8 and 1.3 s.

Then far too much: 60 rollouts begun within 102 s on those 4 cores, in 13 GiB, where spilling took a quarter of the CPU time.

| in 215 s | pace: p10, median | live | pace of all | a command: p90, p99 | rollouts finished |
|---|---|---|---|---|---|
| as it was | 0.01, 0.10 | 15% | 0.30 | 0.65, 9.0 s | 41 |
| equal shares; 5 s | 0.01, 0.09 | 21% | 0.30 | 0.75, 11.3 s | 38 |
| shares follow use; 5 s | 0.02, 0.29 | 24% | 0.30 | 0.51, 4.0 s | 48 |
| **… and four shares during a command** | 0.04, 0.20 | 23% | 0.29 | 0.50, 2.7 s | 50 |

The slowest group was usable in 0.06 to 0.18 s in all of these.

We took the last row, except that the four shares end 10 s after the last input, so a command that never ends is still only an equal.
We had [kept the lag at one second](traces-and-doors.md) because five did little under equal shares. It matters now: siblings share their timers, so
their bursts of work come at the same instant, and a host that has enough CPU on average needs somewhere to put them.

## A whole host

We then gave one host of 8 cores and 28 GiB what it should carry: 700 rollouts an hour in groups of 12, beside 24 clusters that only wait, for 330 s. It had 61 clusters
for a third of that time, and 74 for another. Each is one run, and the second has all of our changes to the TLB and [the pool](the-slowest-forks.md) too.

| | cores a cluster | pace: p10, median | live | pace of all | a command: median, p90, p99 |
|---|---|---|---|---|---|
| before | 0.135 | 0.12, 0.81 | 34% | 0.83 | 0.09, 0.30, 1.3 s |
| **after** | 0.118 | 0.98, 1.0 | 93% | 0.88 | 0.07, 0.19, 0.9 s |

After, the clusters together kept 0.95 of wall pace in 74 of 110 looks, against 36. The long dips came about 140 s apart. We suspect the collection that Go forces every
two minutes, which all of a family begin together.

On 8 cores of a quiet machine, overloaded, the builds then [took turns three times](../bench/results/full-host.txt). The median pace of rollouts went from 0.16–0.28 to 0.71–0.79,
and that of all clusters from 0.53–0.60 to 0.43–0.48. With 60 clusters that are all in use, but think for 9 s, the median rose, and the slowest was slower in two runs of three.

## What this does not do

It makes no CPU time. In the first two tables the column for all clusters is no better, and is a little worse where the time goes to busy clusters, whose seconds cost more.
An overloaded host still has clusters that are not live; they are now the ones that nobody is using, and their status says so. Someone who leaves a
cluster alone for minutes on such a host, and expects minutes to have passed in it, is worse off than before, and should `advance` it instead.

# A lagging cluster keeps its debt, and gains rank while it waits

**Decision:** the scheduler ranks its queue again every 20 ms, so a starved cluster's credit grows. A cluster that was used within a minute makes up a minute of lag, where it made up 5 s.
On an overloaded host the widest spread of pace in a group fell from 0.11 to 0.04. On the mixed load all 60 rollouts were good, against 56, with a spread of 0.02 against 0.11.
Those are one or two runs each. In simulation, 99.9% of a group that needed far more than its host had were good, against 20%.

## The problem

[Commands wait for a cluster that lags, and it may borrow CPU time](catching-up.md). Yet on six real hosts, groups of 48 had a median spread of 0.25, and single commands took up to 116 s.
We printed each slow rollout's lag after every command, and found three causes.

1. **A lag went from 0.4 to 6.5 s within one cheap command.** A cluster's credit was computed when it last ran, and its place in the queue was then fixed. One that had borrowed before, and had caught up,
   was queued with its debt and no credit. It could not gain any without a turn, and every cluster that did run gained some. The simulator had ranked all clusters afresh at every tick, which is why it had looked so much better than the hosts.
2. **An agent thought for 13 to 30 s.** Its cluster counted as unused after 10 s, stood still on the full host, and gave up all but 5 s.
3. **A command ran slower than the wall for a minute**, such as one that writes 1 GiB. No scheduler can help that, and again all but 5 s was lost, although the cluster then idled.

## Options

[The simulator](experiments/pace) has 8 cores here, of which guests get 72%, as we measured. It replays 500 recorded commands for one or two hours. With the fixed rank put into it, it reproduces the failure.
Each cell is the part of the admitted rollouts that were good, and the spread at p99.

| | groups of 4, at nearly twice the capacity | groups of 48 on one host | beside six guests that each need 3 cores |
|---|---|---|---|
| before | 98.6%, 0.13 | 20%, 0.82 | 91%, 0.32 |
| rank again | 99.7%, 0.05 | 96%, 0.79 | 98.8%, 0.11 |
| … and commands wait however long the lag is | 99.7%, 0.05 | 98.8%, 0.10 | 99.5%, 0.05 |
| rank again, and make up 60 s | 99.9%, 0.03 | 97%, 0.83 | 99.7%, 0.07 |
| … and beyond 4.5 s, commands wait while the lag shrinks | 99.9%, 0.03 | 99.9%, 0.17 | 99.8%, 0.04 |
| **… beyond 10 s** | **99.9%, 0.03** | **99.9%, 0.05** | **99.8%, 0.04** |

Commands had stopped waiting at a lag of 4.5 s, which added load to exactly the cluster that could bear none. To wait always does as well as the last row, but a guest that can never catch up would then delay each command by 3 s.

Our first guess was that the loan of 8 s was too small. A loan of 20 s gained nothing, and left only 80% good beside the hostile guests. We also tried a much larger loan for clusters
near their limit that had lately cost under a core. That left 37 to 50% good there. Both were run on a shorter trace.

## On a host

Each cell is one run on 8 cores, with groups of 4, `wait=30` and one seed ([every run](../bench/results/lag-and-stepped-admission.txt)). Other programs disturbed all of them, and not equally.

| | good (refused) | widest spread | command p99, worst |
|---|---|---|---|
| light, 160 offered at 3,200 an hour: before | 101 (56), and 2 not good | 0.11 | 3.5 s, 6.5 s |
| … now | 95 (64), and none | 0.04 | 3.2 s, 4.0 s |
| … now, and then 24 more at 1,000 an hour | 120 (64), and none | 0.03 | 1.4 s, 3.7 s |
| mixed, 60 offered at 1,100 an hour: before | 56 (0), and 4 not good | 0.11 | 3.5 s, 64 s |
| … now | 60 (0) | 0.02 | 3.3 s, 63 s |

In the run whose rate fell, forks were still refused 51 s later, where the goal is 30. The queue then held 30 s of arrivals at twice the capacity, and they go first. Serving the newest first would end that sooner, but is not what `wait` promises.

## What this costs

After a heavy command or a host's pause, a guest's timers run fast until it has caught up, now for up to a minute of guest time. A command may wait for that, for at most 3 s.
A rollout that ends with its heavy command has no time left to catch up in.

## A stepped cluster's assured share

A stepped cluster has no lag, and so no credit. Its commands used to wait until every lagging live cluster had spent its loan. Now one that has been queued for as long as two whole turns of every
cluster of its priority goes first, for one turn. That is about half of an equal share, and it is charged like any other time.

| a command of 0.1 s beside twelve spinning live guests, on one thread, one run each | commands | median | worst |
|---|---|---|---|
| before | 1 | | 112 s |
| assured | 31 | 1.7 s | 4.4 s |

We did not treat the time in the queue as lag to borrow against. On a host with only stepped clusters, long commands would then take loans, and short ones would wait for those.
The assured share did such a host no harm: at 2,000 scored rollouts an hour on 5 cores, both builds finished 49. Command p50 was 83 ms before and 81 after, p99 1.6 and 1.0 s, and the slowest score 12 and 2 s (one run each, the first under a profiler).

## Refusing early

Could a fork whose turn will not come within its `wait` be refused at once? [A simulation](experiments/early_refusal.py) offers twice the capacity for 5 minutes and then 0.6 of it, 300 times.
The estimate refuses a fork if as many are queued as were lately admitted in 30 s. Each cell is for a host that runs 7 groups at once, and for one that runs 28.

| | refused at once | last refusal, median | runs with none after 30 s | refused at a steady 0.7 of capacity |
|---|---|---|---|---|
| **wait in full** | 0 | 27 s, 30 s | 65%, 54% | 4.0%, 0.01% |
| with foreknowledge | 100% | 0 s | 87%, 94% | 4.0%, 0.01% |
| estimate | 80%, 85% | 9 s, 16 s | 83%, 86% | 5.1%, 0.03% |
| estimate, once the queue is 30 s old | 62%, 82% | 12 s, 14 s | 80%, 89% | 4.6%, 0.02% |

It would improve the figure, but not the recovery. A fork that waits in vain holds nothing, so the same backlog drains as slowly, and the refusals only come sooner. An estimate also refuses some forks that would have been admitted.
We left it out, because `wait` promises that a fork is not refused before its time is up. A client that wants its answer at once passes no `wait`, and is told `retry_after`.

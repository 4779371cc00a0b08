# Keeping siblings at one pace

**Decision:** a command waits until its live cluster has caught up with the wall clock, a cluster that lags may borrow CPU time, and admission counts it as a whole core.
On overloaded hosts of 8 cores, 97% of the admitted rollouts were then good, against 69%, and the widest spread of pace in a run fell from 0.13–0.58 to 0.02–0.09.
The price is the tail of commands while a host is overloaded: p99 was 2.9 to 3.5 s, against 1.2 to 2.6.

## The problem

[Admission](admission.md) kept siblings at one pace only by leaving a quarter of the cores unpromised, and only while its estimate was right. It is wrong in a burst: several groups
arrive within a second, each is expected to cost what earlier ones did, and a full host is also slower than an empty one. We watched a host of 8 cores admit 28 clusters at 0.25 of a core that then needed 0.35.
Those that were in the middle of a rolling update got only an equal share, fell 5 s behind, and lost the rest of that time for good. Their idle siblings lost nothing.

## A simulation first

A run on a host takes six minutes and has 25 groups, which cannot tell 94% from 96%. So we recorded what 1,280 operator's commands and their consequences cost in every 20 ms of guest time, and
[replayed that](experiments/pace) on a simulated host of 16 cores, for hours at a time.

The traces showed that a rollout costs 0.19 to 0.34 of a core, of which idling is only 0.065. The rest follows from commands. They also showed that the slowest member of each window does 83% of the work, so
more threads help a cluster little.

| 3,000 rollouts an hour, 0.9 of the cores promised | good, of those admitted | spread p99 | command p99 |
|---|---|---|---|
| fair shares | 97.8% | 0.20 | 0.92 s |
| earliest deadline first | 96.7% | 0.23 | 0.92 s |
| fair shares, with a head start for lag | 97.7% | 0.25 | 0.92 s |
| **fair shares, and commands wait for a lag of 0.25 s** | 99.9% | 0.05 | 1.14 s |
| … for a lag of 1 s | 99.6% | 0.09 | 1.09 s |

We had expected the order of running to matter most, and alone it does not: no order makes CPU time. Even an idle host had a spread of 0.10 at p99, from rollouts that end just after a heavy command.
But three quarters of the load comes from commands, so delaying a command removes load, and delaying it at the cluster that lags removes the right load. With that, the idle host's spread was 0.025.

We then made the estimate wrong on purpose, by promising 1.4 times the cores.

| 3,900 an hour; commands wait | good, of those admitted |
|---|---|
| nothing else | 72% |
| a cluster that lags claims a whole core | 93% |
| a cluster that lags borrows 4 s of CPU for each second of lag, up to 8 s | 90% |
| **both** | 97% |
| earliest deadline first, and no forks while the mean lag is over 0.1 s | 98% |

The loan spreads a backlog over all clusters, so that all of their commands wait a little and none gives time up. Alone it lets the backlog grow without bound, since throttled clusters look cheap and more are admitted.
Earliest deadline does as well, but a guest that can never catch up would always come first. The loan is bounded, so such a guest is soon an equal again. We did not take the test of mean lag either: one heavy
command on an idle host would get a fork refused.

A longer or shorter memory for a cluster's cost changed nothing. Ending its claim sooner after its last command did only what a higher ceiling does.

## On real hosts

Each of four machines ran every variant, offered 100 light rollouts at 1,500 an hour in groups of 4 ([every run](../bench/results/catching-up.txt)). That is well over their capacity, and the seed has two bursts of four groups.
Their speed varied by a factor of two between runs, and the last two variants were run after the first two, so small differences mean nothing.

| | cores promised | good | refused, of 400 | good, of those admitted | widest spread in a run | command p99, s |
|---|---|---|---|---|---|---|
| before | 5.8 | 41, 34, 66, 51 | 120 | 69% | 0.13 to 0.58 | 1.2 to 2.6 |
| before | 6.8 | 42, 57, 31, 38 | 104 | 57% | 0.38 to 0.63 | 1.4 to 2.7 |
| commands wait | 6.8 | 61, 63, 63, 47 | 100 | 78% | 0.28 to 0.88 | 3.1 to 4.3 |
| … and a lag claims a core | 7.3 | 61, 50, 66, 41 | 136 | 83% | 0.19 to 0.55 | 3.1 to 4.1 |
| … and borrows | 5.8 | 59, 64, 68, 59 | 148 | 99% | 0.03 to 0.07 | 2.3 to 3.0 |
| **… and borrows** | **7.3** | 66, 68, 71, 68 | 120 | 97% | 0.02 to 0.09 | 2.9 to 3.5 |
| … and borrows | 8.4 | 66, 69, 71, 79 | 108 | 98% | 0.05 to 0.11 | 3.4 to 3.7 |

The simulation had made the loan look optional, and we nearly left it out. On real hosts it was the part that mattered most, because real estimates are further off than we had assumed.
The ceiling now matters little, so a host promises all but a quarter of the square root of its cores.

**Not every lag is a lack of CPU.** Our first version counted each lag as a core, and the fault tests caught it: a host of three threads refused a fork that needed 0.04 of a core, because three
of its clusters were behind. They had just come from another host, or their host had been paused. A lag now counts only while the clusters in use have lately had 70% of the cores. The runs above predate that.

## What this costs

A wait is time that the guest lives through, so a rollout under overload is longer on both clocks, as if its agent had thought for longer. Before, the guest had lived through *less* than its agent had waited,
by different amounts in each sibling. The first is a slower step, and the second is reward noise. But pace alone no longer shows an overload, so read it beside the commands' tail.

A cluster that cannot keep pace at all would make every command wait in vain. So nothing waits for one that is 4.5 s behind, or for longer than 3 s.

## A starved command

Commands had four shares, so that a live cluster would not pay for one by standing still. Shares multiply the head start of 2 s, so a stepped cluster's first 8 s of CPU time went before anything older, and that is about a whole rollout.
While new rollouts kept coming, one that needed more got nothing: in a run of 650 stepped rollouts, one command took 768 of the 788 s. Only live clusters now have the extra shares.

| one run each, on 8 cores | command p50, p99, max: four shares | one share |
|---|---|---|
| 650 stepped rollouts, as fast as they go | 0.12, 1.5, 768 s | 0.23, 4.6, 18 s |
| 2,480 offered an hour | 0.12, 4.8, 140 s | 0.14, 8.7, 22 s |
| 3,520 offered an hour, which is too many | 0.13, 5.8, 262 s; 136 of 176 finished | 0.18, 19, 91 s; 98 finished |

Equal shares are worse at the median and at p99, and finish fewer rollouts in an overload, since all advance together. We took them because a group waits for its slowest rollout. The overload needs admission, which stepped groups lack.

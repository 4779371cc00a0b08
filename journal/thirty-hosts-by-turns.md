# Thirty hosts, two builds by turns

**Most of [the last run's](thirty-hosts-again.md) loss was its machines, but this build is still slower than 78276454.** On the same machines, *usable* took 243 ms at the median and 749 at p99, against 215 and 519.
Both miss the goal of 200. A burst of 4,096 copies was usable in 1.5 to 2.1 s, which meets its goal of 3. No answer was wrong, and no fork was refused.

## What only more machines can say

These were written down before the machines were borrowed. [The last run](thirty-hosts-again.md) was far worse than the one before it, on other machines and with another build.
One machine cannot hold this load, and on eight a burst of three groups does not fit.

1. **Was it the build or the machines?** Both builds run the same load on the same machines, by turns.
2. **Does the wider spreading of groups help or harm there,** by itself?
3. **What is the p99 of *usable*** once a first command no longer chases the wall clock?
4. **How soon are 4,096 copies of 256 parents usable,** in more than one burst?

## The figures

    bench/training.py --load light --rate 20000 --seconds 415 --linger 130 --wait 30 --processes 4 --seed 9411

Thirty hosts and the client had 8 AMD EPYC cores and 32 GiB each, and etcd had three machines of 4 cores. The round trip was 2 ms. Each turn had a new fleet, with its build's own client and Swarm. The pairs had seeds 9411, 9421 and 9431.
The rate and the rollouts are those of earlier runs, but **a turn lasts 415 s and not 2,600**. So each build has 144 forks and not 300, its p99 is its second slowest fork, and its trees are younger.
[run-again.sh](experiments/thirty-hosts/run-again.sh) has the steps, and [by-turns/](experiments/thirty-hosts/by-turns) the results, with each machine's stolen time.

| turn | *usable* p50, p90, max, ms | *ready* p50, p90, max, ms | hosts busy | stolen from hosts: median, worst | from etcd's members: median, worst | from the client |
|---|---|---|---|---|---|---|
| 1: 78276454 | 213, 338, 519 | 34, 70, 198 | 61% | 1%, 29% | 6%, 17% | 37% |
| 2: 28ab8e34 | 208, 410, 678 | 34, 57, 89 | 62% | 1%, 10% | 9%, 23% | 15% |
| 3: 78276454 | 226, 345, 479 | 37, 81, 106 | 70% | 1%, 18% | 9%, 20% | 31% |
| 4: 28ab8e34 | 261, 596, 885 | 74, 212, 252 | 69% | 1%, 18% | 40%, 64% | 8% |
| 5: 78276454 | 209, 313, 2,784 | 49, 83, 150 | 68% | 1%, 10% | 38%, 66% | 11% |
| 6: 28ab8e34 | 243, 389, 727 | 43, 80, 164 | 70% | 1%, 9% | 11%, 17% | 27% |

| all three turns | 78276454 | 28ab8e34 |
|---|---|---|
| *usable* p50, p90, p99, max, ms | 215, 330, 519, 2,784 | 243, 501, 749, 885 |
| forks over 400 ms, of 144 | 6 | 23 |
| *ready* p50, p99, ms | 37, 150 | 42, 240 |
| a first `docker node ls`, p50, p99, s | 0.73, 2.6 | 0.78, 3.8 |
| a command, p50, p99, s | 0.14, 2.1 | 0.14, 2.0 |
| forks that waited for room; the longest wait, which the times leave out | 12; 11 s | 12; 13 s |
| good rollouts, of 6,912 | 6,889 | 6,901 |

**The build or the machines?** The same load kept the hosts 66% and 67% busy, so the new build costs no more CPU time. Last time's 79% and median of 477 ms did not come back.
But its p90 was worse in all three pairs. In turn 4 a first result took 50 ms to record, against 15 in the build's other turns, while etcd lost much CPU time. In turn 5 etcd lost as much, and that took 23 ms. We did not record which member led.

**The wait for the clock.** A first command used to wait until its cluster was within 250 ms of the wall, while the wall moved on. It now waits only for the time before it came. Its longest such wait was 162 ms.
The old build's was 2,508 ms, in its slowest fork, so that tail was never new. One such fork in 144 is weak evidence that it is gone, and a unit test forces the case.

**Wider spreading** was tried alone in two earlier turns of 24 forks, on a build from just before the last changes. With it, *usable* was 222 ms at the median and 620 at worst. Without it, they were 184 and 404.
That decides nothing: the client lost 36% of its CPU time in the first turn and 3% in the second, and a group had 8 or 9 hosts either way. No gain from it has been shown on thirty hosts. Between those turns we ran 78276454, but stopped it too early and lost its client's figures.

**The burst.** In three bursts of 4,096 copies from 256 stepped parents, half were usable after 1.0 s, nine tenths after 1.1, and all after 1.9, 1.5 and 2.1. Under 300 copies left their parents' hosts. Two hosts lost half of their CPU time meanwhile.
The old build had no burst. Stopped parents, power cuts and scored episodes were not run.

## Where the time goes

| | the light load on thirty hosts, 28ab8e34 |
|---|---|
| **How long, and the limit** | A group was usable after 243 ms at the median and 749 at p99. The limit is about 80 ms: nine round trips (18), two syncs of etcd (5), hashing and relaying 0.8 MB (30), and one wave of first commands on free cores (25). That is counted, not measured. |
| **Phase: ready** | 42 ms at the median, 109 at p90 and 240 at p99. In the parent's host, the turns' medians were 7 to 10 ms to reserve, 1 to cut, and 16, 52 and 17 to record. |
| **Phase: a host gets the first pages** | The turns' medians were 12 to 17 ms until it has the cut's description, 5 to open it, and 39 to 45 for the pages. This overlaps *ready*. |
| **Phase: first commands, in their hosts** | In the median lone fork of each turn, half of the siblings had answered after 68 to 94 ms, nine tenths after 110 to 126, and the last after 131 to 140. In each turn's slowest, the last took 335 to 613. |
| **What the hosts' cores did** | 65% computing, 0.5% handling packets, 0.0% waiting for disks, 1.4% stolen and 33% idle. That is over the whole run, and not for the forks' moments alone. |
| **What a first command did,** on average | It ran, or waited for a core or a missing page, for 47 ms. It waited for etcd for 34, for its first pages for 14, for its digest for 6 and for its clock for 3. |
| **Why the last were last** | In the slowest forks, siblings on many hosts at once ran for 300 to 590 ms in place of 25. Otherwise, in turn 4, they waited up to 390 ms for etcd. |

## What stands in the way

**Whole groups whose first commands run slowly.** They were on up to eleven hosts together, so the cause is in the cut and not in a host. We saw four such moments in the new build's turns, and one in the old build's.
Our guess is that [the last scout's places](a-burst-of-forks.md#the-last-scouts-places) let siblings start before this cut's own pages have come, so that they fetch them one at a time. But the old build has no such shortcut and had one too, and a parent with work due would look the same.
The next trial should turn that shortcut off, and count each first command's page faults.

# What admission refused

**Decision:** the ceiling stays, and four wrong prices are mended: a root's cold start, a rollout that has ended, one heavy command, and a crash loop's forks. A command may also wait 8 s for a cluster that is gaining.
[Seven hosts](thirty-hosts-at-full-load.md#seven-hosts-on-one-machine) then refused 4 of 51 forks, where 207145a refused 7. [Thirty](thirty-hosts-at-full-load.md) refused none of 300, and kept four waiting, while every machine was 94% busy or more.
The spread of pace there was 0.094 at p99, which still misses 0.05.
Those builds also had cheaper standbys, so **no change here has been timed by itself.** The table says what each is worth in the traces, or in a test.

## The problem

On seven hosts of 4 cores, 48 of 360 rollouts were refused where 207145a refused 24, and groups waited 20 s while the cores were 36 to 52% busy. We had [three suspects](the-whole-hosts-cpu.md#what-is-still-refused), and no trace.

Part of that was a misreading. The percentages are means over a run, and the groups come in clumps: at 17, 18 and 23 s with the first seed, at 51, 63, 66 and 67 s with the second, and at 2, 2, 2 and 19 s with the third.
Four groups of 24 need about 30 cores with their overhead, and there are 28. But three need 22, and only two were let in.

## Two traces

We logged every account twice a second ([the patch](experiments/trace-accounts.patch), for f13be24). One run had two hosts of 4 cores and groups of 7, with the third seed, on a busy machine. It refused one group and kept another for 29.6 s.
The other had thirty real hosts of 8 cores, and 2,304 rollouts.

| cause | how we knew | the change |
|---|---|---|
| **Forks inherited their root's cold start.** Translating code and faulting pages in counted as background work, and an account remembers for 20 s. | The first groups inherited 0.21 of a core where idling costs 0.11, and were priced at 0.36 for rollouts of 0.29. On thirty hosts it was 0.12 for 0.075. | Background counts only if the last 5 s show it too. |
| **A rollout that had ended claimed its busy cost for 10 s.** | After 3, 5 and 9 s with no command, clusters claimed 0.23, 0.23 and 0.21, and used 0.18, 0.15 and 0.11 over the next 10 s. The last is idling, which gives way. | Beyond its client's usual pause, a claim falls as the inverse of the time. By arithmetic that is an eighth of a short rollout's claim. |
| **One heavy command could close a host.** A cluster that lags claims a whole core once its host is 70% busy. | 3% of clusters lag at any moment even on a half-idle machine. A host of 4 cores can promise 2.8, so at 70% one such cluster takes nearly all that is left. | It counts only if it also waits for a thread a quarter of the time. |
| **A crash loop's forks priced their whole family.** A loop that begins in a command is not background, so its cost counted as what their commands had added. | In `test_admission.py`, an idle parent's forks were then priced at 2 cores each. | Such forks teach nothing. They are priced at their parent's own mean plus commands, where its young account gave about 0.6 of that. |
| **Siblings all send their standbys at once.** | 25 s into the groups, overhead rose from 0.35 to 2.05 of 4 cores for 15 s. Nearly every cluster lagged, and the rebalancer began moves. | None here. Standbys are now diffs, and run below the guests. |

The usual pause is the mean in which each pause counts by its length. An agent that gives three quick commands and then thinks for 8 s so keeps its whole claim. The longest pause would have done that too, but it is 4 to 5 s for an ordinary rollout, which leaves little to gain.

## What we had wrong

**The ceiling is not too low.** We expected the rule for lags to be the main cause. On thirty hosts it was nearly always right: where it alone closed a host, that machine was 96% busy.

| claims, over what the host may promise | 0.4 | 0.6 | 0.7 | 0.8 | 0.9 | 1.0 |
|---|---|---|---|---|---|---|
| the machine was busy, with unused clusters | 56% | 75% | 84% | 89% | 92% | 95% |
| clusters in use that lagged | 3% | 7% | 9% | 14% | 29% | 56% |

So we left the reserve for bursts alone, which was our second suspect.

## Pace

**Stolen time.** One machine of the thirty lost a third of its CPU time to its hypervisor. Its accounts looked like any other's, since stolen time is nobody's CPU time. Half of its clusters lagged, against a tenth elsewhere,
and it had the slowest command, the slowest rollout, and 139 of the 300 commands that waited the whole 3 s. Placement now leaves stolen time out of a host's capacity. Admission does not refuse for it, until clusters starve.

**The wait was too short.** Four of the six slowest rollouts ended with a command that had waited its 3 s, and was let in while its cluster was still behind. A command now waits up to 8 s, but after 3 s only while the lag is below its peak.
So a guest that cannot keep pace at all waits no longer than before. Only 0.4% of commands had reached the old limit, so their p99 is not touched on the light load. On the mixed load more reach it.

## What is left

A fork that lives under half a second is never measured, so it lowers no price. In `stopped_parents.py`, 47 of 48 copies are such, and the one that is kept works flat out. Four of its 108 forks waited 0.5 to 1.3 s on a fleet that was a quarter busy on average. We suspect this, and have not traced it.

# Admitting stepped groups, and what limits capacity

**Decision:** a fork that chooses to `wait` claims what its family's earlier rollouts cost, on either clock. A stepped cluster's cost is its CPU time over the wall time in which it was not queued for a thread.
Offered 5,200 stepped rollouts an hour, a host of 8 cores kept a command p99 of 2.4 s and refused half. Before, at only 3,500, its p99 was 7.9 s and its clusters kept piling up.
**It finishes no more of them.** Four fifths of a full host's CPU time runs guests, so five times `round-1`'s live capacity needs a faster machine, and `idle=` with `best` can gain a tenth at most.

## What a stepped cluster costs

A stepped group was never refused for CPU. Its clusters claimed what they had lately used, and that cannot show an overload: with 100 clusters in use on 8 cores, the claims came to 6.2 of the 7.3 that the host may promise.

| measure | |
|---|---|
| CPU time over wall time | It falls as the host fills. |
| CPU time over guest time | A stepped clock stands still while its agent thinks, which is most of the time. |
| The length of the run queue | It shows an overload only once the work has been admitted, and a burst of forks comes before its first commands. |
| **CPU time over unqueued wall time** | It is what the cluster would use on an empty host. It starts at the family's mean, and falls to zero for a cluster at rest. |

A group of 48 may want more than a whole host, and has no pace to keep, so it must not be refused for that. An expectation therefore never keeps a group from hosts that are half empty. Once admitted the group claims all of it.

Only groups that wait are subject to this. A script that forks hundreds of stepped clusters without `wait` has never been refused for CPU, and such clusters mostly rest. The single copy that scores a rollout
no longer queues behind groups that wait for CPU, since they are waiting for that rollout to end.

Live groups that wait use the family's figure too. Each host had learnt the cost of commands for itself, from zero, so a new host took 48 Swarms that needed twice its cores. The figure now travels with the request.

| [one run each](../bench/results/lag-and-stepped-admission.txt), for 150 s, settled and scored | finished | refused | most clusters | peak GiB | command p99, worst | score p99 |
|---|---|---|---|---|---|---|
| before, 144 offered | 143 | 0 | 137 | 22.5 | 7.9 s, 25 s | 2.7 s |
| now, 108 offered | 107 | 0 | 66 | 15.5 | 1.2 s, 7.9 s | 2.0 s |
| now, 216 offered | 107 | 108 | 72 | 18.9 | 2.4 s, 8.1 s | 3.6 s |

The first host finished its backlog in the 90 s after arrivals had stopped. While they went on, it finished 1,350 an hour, and the others 1,920 and 1,620. All were still filling, and one straggler outlasted each run.

## Where a rollout's CPU time goes

A stepped, scored rollout costs about 11.5 core-seconds, and five times the old live figure would allow 5.8. In a profile of the full host, translated code had 56% and the rest of the guests' threads 25%.
The engine's background threads had 10%, half of it in the kernel's clearing of fresh memory. The daemon had 5%, etcd 2% and the client 1%. With all but the guests' own work gone, the host would do a quarter more.

The clearing of memory is paid once, while the pool grows: the engine's background threads spent 0.75 s in the kernel for each GiB, and 0.2 to 0.7% of the engine's time once it had stopped growing. Those runs were too short to stop.
A later profile of 45 s, on 5 cores with a full budget of 12 GiB, shows what remains. We found no cut that was both cheap and worth over 1%.

| per cent of the engine and the daemon | |
|---|---|
| guests | 84.4 |
| the daemon, storing checkpoints and spills: zstd 2.4, SHA-256 1.0, the catalog, and the write | 5.6 |
| the engine, merging and compressing in RAM, and sending pages to the store | 4.6 |
| the engine, hashing pages for the digests that a replay is checked against | 2.8 |
| the daemon's loop, its network and its collections | 2.2 |

All but the last row grow with the pages that guests write. Only fewer checkpoints or digests would cut them much, and those bound a recovery's time and check its result.

| core-seconds for each live rollout | light, overloaded | mixed |
|---|---|---|
| up to its last command | 10.5 to 11.2 | 20.6 |
| after that, while it still counts as in use | 1.0 to 1.3 | 2.4 |
| once unused, on spare CPU | 0.8 to 1.1 | 3.5 |
| the rest of the engine, with the roots | 1.1 to 1.2 | 3.3 |
| the daemon | 1.2 to 1.4 | 2.4 |

**That is why `idle=` and `best` add no capacity.** They can remove only the second and third rows, and the third already yields to every rollout. The model that promised 1.9 times assumed that finished rollouts compete
as equals, which they did in `round-1`. With groups of 4 and two winners, `best` removes at most half of the second row.
`idle=10` loses pace by definition whenever an agent thinks for over 10 s, which a straggler does at 4% of its commands.

## Refusals on the mixed load

We had guessed that a crash-looping group blocked the queue. A trace of one run did not show that. A crash loop now costs 0.7 to 0.9 of a core, and its group was admitted at once.
But a mixed rollout in use cost 17 and 23 core-seconds in two runs, against 12 for a light one, and guests get about 11.5 of 16 cores. That allows 1,800 to 2,400 an hour, and the runs that refused 8 to 15%
had offered 1,920 to 3,000. So they were probably **all at or beyond capacity**, where a burst of three groups outlasts a `wait` of 30 s. Our two runs of 200 s, at 1,100 an hour on 8 cores, refused nothing. We kept first come first served, and did not build backfilling.

A crash loop is costly because all five machines start a container at once, for 3 s in every 5.5, at about five cores for each guest second. Its profile is that of any other guest. On one thread it falls 2.5 s behind in each
burst, and then catches up. The benchmark's set-up hides that cost from admission for some seconds, since the loop begins during a command.

One group in twenty is right on average over seeds. A run of 10 to 20 groups has one crash loop or none, and the seed that we used always drew one.

# Quotas of cores and memory, and fair shares

One user's flood made another's commands take a second, and had its live forks refused.
Now each cluster's record has a charge that its host renews, and the engine, admission and the fork queue each divide by user.
A fleet with no users writes the same records as before, and makes the same choices.

## What a quota counts

| option | outcome |
|---|---|
| The machines' nominal CPUs and memory, as a cloud does | Exact, and known in advance. But one `minimal` would count as 20 GiB though it takes 40 MiB, so the number would say nothing about the hosts. |
| What a cluster was expected to need at its birth | The plan in [users.md](users.md). A hog would stay cheap for ever. And a stepped child inherits the cost of its parent's set-up, so resting clusters would be charged whole cores. |
| Ask the hosts for their accounts at each fork | It needs a round of calls to every host that has the user's clusters, and has no answer while one is down. Concurrent forks would overshoot. |
| A charge in the record, which starts as the expectation and follows the measurement | Chosen. Every mirror has the same sums, so the exact check of the quota of clusters serves for all three, and so does the queue's order. |

Only the last was built. Its cost is a rewritten record, which every mirror hears of. So a host rewrites only charges that are a fifth out, and only while one user's errors do not cancel.
We have not measured that traffic on many hosts.

Stored bytes have no quota. Equal pages are stored once, whoever wrote them, and a cluster's account only estimates what it still holds.

Someone who had not written the code found two faults within minutes:

- At first a judge's copy was exempt only from the quota of cores. A policy that allocated past the quota of memory then kept its whole group from being scored, and so escaped its 0.
  A single stepped copy is now exempt from both, as it is from admission. The price is that only `--clusters` bounds such copies.
- Pages of a pruned ancestor are charged to nobody until an heir touches them. Five generations held 800 MB under a quota of 400 MiB. **This is still so.**
  The ledger keeps a closed account's totals until its pages are freed, so the engine could sum those by user.

## The engine

We did not try giving each cluster its user's share over the number of that user's clusters. Head starts, first commands and requests all ignore shares, and a flood of new forks consists of those.
So each user has a whole queue of the old kind, and `CpuShares` chooses among the queues. With one queue, nothing is chosen.

- Equal turns would halve a modest user's speed beside a flood, which already misses the goal of 1.5. So a user who has used less than its share has 0.25 s of every slot as credit, and preempts.
- If the level followed only the busiest user, then the busiest user of a nearly idle host would have no credit when a flood began. So unused slots raise it too.
- A cluster takes more threads only when slots are free. A user with credit counts the flooder's slots as free, so it runs as it would on an idle host.
- Priorities stay above users. Otherwise one user's abandoned clusters would take time that admission had promised to another's.

## Admission

Ordering the queue is not enough. The flooder's admitted clusters may run for minutes, and a fork that does not wait is refused meanwhile.
So a host also admits a user up to its max-min share, and leaves the engine to slow those who have more. That weakens the promise of wall pace for a user who is over its share.

## Measured

`bench/shared_fleet.py --threads 3 --memory 8GiB --seconds 15 --seed 1`, on the testing build. Nine modest users each have a live `minimal`, and about twice a second give it a command or fork four copies.
A fork's time includes its copies' first command. The tenth user floods with groups of 48, or of four if they are live.
The host, etcd and the clients shared four cores of a machine whose load was 70 to 85, and other programs could use those cores too. Cells are the median and p99 in ms.

| flood | commands | forks | commands, as one user | forks, as one user |
|---|---|---|---|---|
| None | 16, 37 | 26, 60 | 15, 671 | 24, 1,063 |
| Stepped copies that compute | 16, 35 | 26, 61 | 14, 24 | 11 of 22 refused |
| Live groups that wait for room | 15, 28 | 25, 54 | 341, 677 | 11 of 11 refused |
| Forks and prunes, flat out | 21, 55 | 38, 104 | 1,175, 2,114 | 688, 1,801 |

With shares, each cell has about 500 commands or 50 forks, from two rounds, so a fork's p99 is its maximum. `--as-one` ran for one round, and something else on the machine spoilt the tail of its quiet phase.

The p99 stayed within 1.02 times the quiet one under the two floods that compute. Under forks and prunes it was 1.49 times for commands and **1.72 for forks, which misses the goal of 1.5**.
We suspect the daemon's one loop, etcd and the threads that free pages, none of which is divided by user. We did not profile it.
This is one noisy run on one host. It was not repeated on a quiet machine, with Swarms or with several hosts, and the three changes were not timed separately. Nor was a fleet with one user timed against the build before.

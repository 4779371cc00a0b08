# Where a group goes

A host holds about 60 clusters and a group is 48, so most groups cannot stay with their parent. Two
costs pull against each other. Every host that a group touches, other than the parent's, must fetch
the cut. And a host whose CPUs are taken lets all of its clusters fall behind wall pace, however much
memory it has left.

## What the budget does not tell us

The engine's reservations are exact, but no guide. A cluster of five 4 GiB machines reserves only
40 MiB, because its pages can always be spilled. By that measure one 64 GiB host has room for over a
thousand, and most of a fleet's load would land on the first parent's.

Measured use is no better alone. A fresh fork owns nothing and an idle swarm takes
[little of a core](an-idle-swarm.md): the rollout's work is all still to come when it is placed. So a
running cluster counts as *at least* 0.1 of a core a machine and a twentieth of its guests' memory, and
as more once it is seen to use more. These two numbers are assumptions, chosen so that 32 cores and
64 GiB hold 64 swarms. They decide only preferences. What is refused is still up to the budget.

The floor has a second use. It is a function of the tree, which every host mirrors anyway, so each host
knows roughly how full all the others are with no traffic at all. Load reports in etcd would have
reached every host from every host, 90,000 events a period at 300 hosts. What the tree does not show
comes back in the answers to reservations.

## The policies

[experiments/placement.cc](experiments/placement.cc) runs 20,000 groups of 48 on 30 simulated hosts,
with the daemon's own planner. They arrive in bursts of four, whose planners see the fleet as it was
before the burst, and a fifth of them want three times the CPU of the rest. The fleet has room for
1,920 by memory. "Overloaded" is the share of clusters that are on a host more than 5% over its CPUs or
memory. "Fetches" is the number of far hosts that a group touches.

| policy | 600 clusters on average: overloaded | fetches | 1,200: overloaded | fetches |
|---|---|---|---|---|
| the whole group on the emptiest host | 90.5% | 1.00 | 93.2% | 1.00 |
| each sibling on the emptiest host | 2.0% | 13.06 | 26.7% | 9.65 |
| parent's host, then the fewest others, and hosts take all that is asked | 13.4% | 1.05 | 37.3% | 1.12 |
| the same, but each host takes only what its memory has room for | 19.1% | 0.97 | 31.3% | 1.28 |
| **the same, by memory and CPU** | **0.6%** | **1.13** | **22.0%** | **1.61** |

The first row is the herd: every planner in a burst picks the same host. Drawing lots among hosts that
are about as good does not cure it, as the third row shows. What does is letting the host decide. It
sees every request in order, grants what fits, and says how full it is now, and the planner asks
elsewhere for the rest. That took 1.14 rounds of asking a fork at the lower load, and 1.70 at the higher.

Spreading evenly balances nearly as well, but has six to twelve times the fetches.

When the whole fleet is over its limit, the limit rises for all hosts alike. We expected finer steps
to balance better. They did not, and they broke groups up more:

| step, at 1,200 clusters | overloaded | fetches |
|---|---|---|
| 5% | 24.7% | 2.47 |
| 10% | 27.3% | 2.01 |
| **25%** | **22.0%** | **1.61** |

We [later](fewer-hosts.md) limited the fetches directly, took steps of 10%, and let a cluster that stays idle count for less.

The simulation flatters us in one way: its planners know others' true load up to the burst, and ours
know only the floor until they have asked. Nor does it model the preference for hosts that hold an
ancestor.

## What spanning costs

Four host processes on one machine, forks of `minimal` into 48, 40 of each. The machine was shared, with
a load of 40 to 65 on 32 cores, so the figures are noisy.

| hosts in the group | ready, p50 / max | usable, p50 / max | sent between hosts by then, p50 |
|---|---|---|---|
| 1 | 5.0 / 26 ms | 125 / 372 ms | 0 |
| 2 | 5.3 / 25 ms | 165 / 933 ms | 0.9 MiB |
| 4 | 11 / 38 ms | 212 / 620 ms | 1.6 MiB |
| 4, just after the parent wrote 1 GiB of noise (3 forks) | 7.3 / 8.5 ms | 1,296 / 1,528 ms | 114 MiB |

*Ready* does not depend on the dirty set, and *usable* does. That is the reason for using few hosts.

We reserve before we cut. The other order would overlap the hashing of the cut with one round trip, but
it would hash for forks that are then refused, and the parent's own share could not start in the same
request as the cut.

## Slow hosts

A host that takes over 50 ms to reserve is passed over, and is not asked again for 2 s. With one of four
hosts stopped by SIGSTOP, 2 of 42 forks took over 50 ms, the slowest 69, and the median stayed at 10 ms.
The first version remembered the silence by the host's name alone, and in a test a host that had just
been restarted was not asked. Now a new process starts with a clean record.

Passing a host over must not turn into a false "full". If the others have no room, the silent ones get
3 s, and if they are still silent the answer is `Unavailable`, which clients retry, and never
`BudgetExceeded`.

## Requests over several owners

Once groups span hosts, so do prunes and updates, which are all or nothing. At first only an owner could
write a cluster's record. Two-phase commit among the owners would have made a prune wait for the slowest,
and fail while one is down. Comparing each record's revision in one transaction is simple, but etcd
allows 128 comparisons, and it does not stop an owner from answering a command for a cluster that it has
yet to hear was pruned.

So each host has one *stamp* in etcd. Whoever changes its clusters compares and moves it, and each of the
owner's own transactions compares it. One prune of 48 on four hosts took 9 ms. With the stamp left out,
the journal's tests lose updates and leave orphans, and `model/stamp.pml` finds a fault if either side
skips either half.

Going straight to the owner saves little, on one machine: a command took 5.4 ms direct and 6.4 ms passed
on, at the median. For 48 commands on four hosts, Python's four requests took 42 ms, and one request that
a host scattered took 37. Clients go direct all the same, because it keeps a host that is slow or dead
out of the way of clusters that it does not own.

## Draining

Twelve clusters, which had each written 8 MiB on each of five machines, moved in 1.7 s. A client that ran
commands on one of them throughout waited 228 ms at most.

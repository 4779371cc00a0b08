# Commands on a full host

On thirty hosts whose CPUs were all busy, a fork was ready in 31 ms at the median, and usable only after 3 s. We reproduced that on one
host of 8 cores, by offering it more short rollouts than it can run live:

    bench/training.py --short --group 12 --parents 2 --rate 6667 --seconds 60 --seed 1

That seed brings 228 rollouts in the minute, twice the rate asked for, and up to 190 clusters at once.

## A head start that was too short

[The scheduler](scheduling.md) let a cluster with an awaited command go first for 100 ms of CPU time. We had chosen that for `/bin/true` on an
idle swarm, which takes 20 to 40. But a parent in training has just been scaled or updated, and its copies must run all of that too while the
command waits. An operator's commands take 140 ms to 1.4 s by themselves. After the head start a command had one share in 190, the same as
each sibling that had finished its rollout and was only waiting to be pruned. So commands slowed, groups lived longer, and the host filled further.

More shares for a command would let one that never ends take them for ever. A head start is a loan: the cluster waits afterwards until the others
have caught up, so over any long time they all get the same. We only made it longer. Runs took turns; times are in milliseconds.

| head start | usable p50 | max | a command, p50 | p99 | all finished after | median pace |
|---|---|---|---|---|---|---|
| 100 ms | 1,557, 848 | 2,651, 2,807 | 1,972, 1,456 | 30,765, 26,461 | 82, 75 s | 0.02, 0.02 |
| **2 s** | 131, 124 | 286, 271 | 184, 163 | 10,804, 11,167 | 66, 66 s | 0.05, 0.04 |

The price is that when many long commands begin together on a full host, its other guests stand still until each has had 2 s. Their clocks stand
still too, so they see nothing of it. We tried no value in between.

Reading that code, we also found that a task with an alarm set kept that alarm's urgency, if a more urgent one was due later. It now keeps the
best of both.

## Siblings on another host

A far sibling's [hot pages](fetch-or-replay.md) were fetched from the lender in batches, but only as far as the daemon. The engine still asked for each when
a guest touched it, through two wakeups on a host with no CPU to spare. Now the engine takes the same list in batches, and the rest of the
cut's memory once that has arrived, if there is plenty of room.

We ran two hosts of 4 threads on each of two machines, in opposite orders, with groups of 16 and about three times the work that they can run live.

| machine | | usable p50 | max | a command, p50 | rollouts an hour |
|---|---|---|---|---|---|
| first | page by page | 642 | 1,667 | 739 | 9,000 |
| | **in batches** | 601 | 1,604 | 389 | 9,800 |
| second | page by page | 947 | 3,909 | 2,333 | 7,700 |
| | **in batches** | 739 | 2,359 | 1,346 | 9,900 |

Each has only 15 forks, and the machines differ by more than the variants do, so this shows a direction and no more.

A trace of those forks says what is left. The lender hashes what the parent has written since it was last hashed, which took 15 to 50 ms for a quiet
parent, and up to 700 for a busy one when three forks came together. Listing the hot pages took 20 to 80 ms more, and fetching them 70 to 220.
A far sibling cannot start before the first two are done.

## On five real hosts

Thirty hosts held 200,000 short rollouts an hour, but groups were usable only after 4 s at the median, with CPU to spare. We looked at five, at 33,000
an hour. Each borrowed cut had about 2,000 reads that waited for a peer, and of the 16,384 hot blobs only 3,000 to 10,000 were new to the far host. The rest
were the environment's, which other families keep warm. So we thought that the list was simply too short.

| seed 4; 13 or 17 forks | waits a loan | usable p50 | max | a command, p99 |
|---|---|---|---|---|
| as it was: 2 s of pages, 16,384 at most | 2,100 | 886 | 2,927 | 3,214 |
| a minute's, and up to 32,768 fetched | 350 | 1,382 | 2,516 | 2,002 |
| 8 s, up to 8,192 fetched, and the two changes below | 2,000 | 1,104 | 2,866 | 3,384 |
| **2 s, and the two changes below** | 2,600 | 959 | 2,067 | 2,816 |

With another seed the last two rows changed places: 1,039 and 1,236 at the median, and 2,503 and 3,283 at worst.

It was not that. A long list holds nearly the whole difference, and does end the waits, but it takes 0.5 to 2 s to arrive, and the first commands queue
behind it. A middling one ends none of them. Our guess now is that what a busy guest touches next is mostly memory that it has not used lately, which no list by
age can foresee. The middling list is `experiments/longer-hot-list.patch`.

We kept two changes, whose effect on five hosts is within the noise, because their cost grows with the number of hosts in a group. The lender reads and compresses
each page once for all its borrowers, and a fault's few pages take the connection that bulk fetches do not. Hosts also connect to each other when they start: a handshake can outlast
the 50 ms for which a fork waits for a host, and the slowest forks of the thirty came in the first minute.

**So a group that spans hosts is still usable only after about a second, or several.** We would next run one copy ahead on the lender, to learn which pages the far ones
will want, and let a guest overwrite a whole page without fetching it. [Neither was needed](fewer-hosts.md).

# Scheduling and pacing

A host runs hundreds of clusters on a thread for each CPU. Forks must not queue behind guests, a command
should not queue behind idle churn, and one busy cluster on a quiet host should get a core for each member.

All figures are from `bench-engine-load`, on a shared 32-core host whose load average ranged from 12 to 60. We
alternated the variants and give every run of each comparison. Small differences mean nothing here.

## One queue

Three strict priority classes would starve the lower ones, and would need a rule for when a command has
run too long. We use start-time fair queuing, and urgency is only a discount: a cluster with an awaited
command is ranked as if it had had 100 ms less. A short command runs at once; a long one, or a stream of
short ones, is an equal once it is 100 ms ahead. Only requests that take a moment, such as a cut, go
strictly first. Running threads look at one atomic between members, so giving way needs no signal.

With 100 clusters flat out on four threads, a four-way fork took 0.43 to 0.48 ms at the median. The head
start made no difference to the median time until its siblings had answered (2.4 to 2.6 ms), since a
newcomer is level with the front of the queue anyway. It shows in the slowest of 30: 4.0 and 4.2 ms with
it, 29.5 and 9.7 ms without.

We later [made the head start 2 s](commands-on-a-full-host.md), and [made shares follow use](who-falls-behind.md).

Our first version kept that urgency for 200 ms after any output. So in a group of 48, siblings that had
answered went on with their background work at the same rank as those that had not. Ending the urgency
with the last command cut the work that a swarm sibling had done by the time the group was usable from
21.9, 14.6, 16.1 and 20.2 million instructions to 14.9, 11.7, 14.4 and 12.8.

## Members in parallel

A leader with followers and a barrier would leave the leader waiting for a follower that is fetching a
page. In ours the threads in a cluster are equals: each takes a member, and whoever finishes last turns the
window. With no spare slot, one thread does it all and pays only for an uncontended lock.

At first this was hardly worth having. Five members each filling 64 MiB took 145 to 217 ms on one thread,
and 126 to 132 ms on five. We blamed the lock, and a spinning one changed little (58 and 66 ms against 62
and 72, once the real cause was gone), so we did not keep it. The cause was our own count of extra threads: a
thread that had stopped spinning but had not yet taken its member was not counted, so at every window the
first thread paid for waking another that had nothing to do. Counting the threads inside brought it to 89
and 112 ms, and sharing out members from 20 µs of work instead of 40 brought it to 62 and 72.

| `sha256sum` of 3 MB on five Linux members | wall, ms | CPU, ms |
|---|---|---|
| one thread | 693, 644 | 605, 559 |
| parallel, sleeping between windows | 345, 436 | 686, 774 |
| parallel, spinning up to 150 µs (ours) | 327, 251 | 983, 939 |

A thread spins only while no other cluster wants it. The gain is a little over twice, not five times, as each
window waits for its slowest member. When other programs kept the host's CPUs busy, we saw no gain at all.

## Pacing

A live cluster may run up to where the wall clock is. Waking for each guest timer is wasteful, so one that
nobody waits for sleeps at least 25 ms and then catches up. We expected a large gain from warmer caches.
Time inside the clusters did not change (1.47 and 1.42 cores for eight idle swarms without batches, 1.50
and 1.54 with). What batching saves is the wakeups: for the whole process it was 1.84 and 2.18 cores
against 1.66 and 1.71. Batches of 100 ms were not clearly better, and make clocks coarser. The lag has a use
as well: a short command finds 25 ms of credit, and runs at full speed without getting ahead of the wall.

A cluster that falls behind may catch up by one second ([now five](who-falls-behind.md)), and gives up the rest. With no limit, an overload
would be followed by as long a time in which every guest's timers ran fast. With none allowed, each burst
of work, such as a swarm's handshakes every four seconds, would cost pace for good.

## What is left

For 48 swarm siblings on 16 threads, the fork and the resume together took about 2 ms at the median. Until
every machine had run `/bin/true`, each sibling took 26 to 40 ms of CPU, for some 12 million instructions. The
median time for that was 79, 103 and 120 ms in the quieter runs (the slowest of 12 to 30 forks: 122, 355
and 222 ms), and 250 to 470 ms when the kernel kept our threads waiting about as long as they ran. In a
profile, 47% was translated code and most of the rest was the MMU and page lookups. No function of the
scheduler was among the top 45.

We also ask the kernel for short time slices for the threads that take requests, and long ones for guests.
On this host we could not tell its effect from the noise. [On a quiet one](the-slowest-forks.md), weight did what slices did not.

Sixty idle live swarms on 16 threads took 9.4 cores and 4.8 GiB, and kept a pace of 0.993 over 12 s (0.87 in the
last second), with the host's load average at about 35. In an earlier run, when other programs left us only 6.5
cores, their pace was 0.52.

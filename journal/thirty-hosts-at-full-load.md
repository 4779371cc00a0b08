# Thirty hosts at full load

**Thirty hosts hold 20,000 rollouts an hour, and *ready* p99 is 97 ms,** where it was 351. *Usable* p99 is 522 ms, where it was 2.4 s, and 99.9% of rollouts were good.
The goals for the slowest command, good rollouts and lost hosts are met. Those of 50 ms for *ready*, and for *usable*, the wait, the first command and the spread of pace, are missed ([the figures](../docs/performance.md#thirty-hosts)).
On 32 cores only the goal for *usable* [held in every pair](../docs/performance.md#seven-hosts-on-one-machine). Those runs ended after these began.

## What only more machines can say

One machine of 32 cores holds seven hosts of four, and three groups of 24. These questions were written down before any machine was borrowed.

1. **Which step makes the tail of *ready*** when a group of 48 spans eight hosts or more, thirty hosts write to etcd, and each machine's network takes its own cores? Thirty daemons on one machine mostly time each other.
2. **Does admission let 20,000 light rollouts an hour in without a wait,** and do they keep pace? Three groups say nothing of the bursts of fifteen.
3. **Did Coppice make nine machines vanish** in four earlier runs? If so, their free memory will fall before they go.
4. **How soon do a lost host's clusters answer** when 29 busy hosts share them out?

A short run comes first, to find the worst step while there is time to mend it. The long one has the 300 forks that a p99 needs.

## The first run: where *ready* went

That was f13be24's fleet code, with 20,000 rollouts an hour for 210 s and then 36,000 for 120 s. Its 48 forks were ready in 35 ms at the median and 81 at most. None waited for room.

| step | mean, max, ms | what we found | the change |
|---|---|---|---|
| record | 18.9, 54 | A command's commit took 8.3 ms at the median on the nine hosts that seemed to use etcd's leader, and 11.5 on the rest. etcd's machines lost 24 to 44% of their CPU time to their hypervisors, and an `fdatasync` there took 0.5 ms. | In a fleet of up to 64, hosts go to the leader. |
| reserve | 11.5, 30 | Ten forks took 20 ms or more, which is how long a round waited for one slow host. | In a round of eight or more, a host is late after twice the time in which half have answered. The search then takes what it holds. |
| cut | 2.0, 6 | | |
| the client, and its round trip | about 5 | Each process's first fork took 24 to 41 ms more than its host's steps. | See below. |

Two guesses were wrong.

- **We expected forks to queue behind their host's transaction in flight,** and had designed a way to hold that back. The logs show a command or fork ahead of only five of the 28 slowest, and of none of the slowest four. We did not build it.
- **We took the first forks' delay for a TLS handshake,** and made `get` connect ahead. That works, and the delay stayed. It fits the benchmark's own timer: Linux lets a long `epoll_wait` end late by a thousandth of its length, and these processes had slept for 20 to 35 s.
  `training.py` counts from when a step was due, and we left it as it is. So about one fork a process is 20 to 50 ms too slow.

We first spread the spares as widely as the group itself, so that they would be as good a choice. Rounds then asked up to 30 hosts, and took 6.5 ms with 6 to 11 of them and 8.7 with 18 to 27. Spares are now half as many hosts as the plan has.

## The second and third runs

The stopped parents, 30,000 an hour and the mixed load ran on 23892b2, briefly, so that its new transfers met thirty hosts before the long run did. The 300 forks ran on 462c6d6, on fresh machines.
A second load of the same rate began as their arrivals ended, so their last rollouts had no quiet fleet. In that one we froze a host, and destroyed another 47 s later. [The steps, and each machine's memory](../bench/results/fleet/thirty-steps.txt), are saved.

| mean, p99, ms | first run, 48 forks | long run |
|---|---|---|
| a command's commit, which of our changes only the leader touches | 13.2, 45 | 7.7, 27 |
| a fork's record | 18.9, 54 | 13.8, 35 |
| its reserve | 11.5, 30 | 11.0, 45 |

The machines differed, so these are no controlled pairs. **The changes to reserving show no gain.** Single stragglers no longer cost 20 ms, but rounds are wider, and in the slow ones most hosts are late together.

- **No machine vanished,** in over an hour of thirty. The least available memory was 8.4 GiB, no host used over 19.7, and no engine exited. So Coppice came nowhere near exhausting one. That does not clear the earlier builds, which reached 27 GiB.
- **No host was wrongly suspected** in the long run's 48 minutes. The logs have one warning, one ended lease and one loss for each of the two real ones. Both were given away about a second after they fell silent.
- **No fork failed or took over 72 ms** in the run with the losses, and no command over 6.6 s. We did not record whether any parent was on a lost host.

## What to mend next

| miss | what we saw | not yet tried |
|---|---|---|
| *Ready* | 60 of 300 forks took over 50 ms, so the timer is not the reason. The hosts' own steps took 69 ms at p99. In the ten slowest, reserving took 15 to 52 ms and recording 13 to 45, and even the cut took 6 to 10 in eight of them. So the parent's machine was slow as a whole. Six of the ten were on the three hosts that lost 26 to 30% to their hypervisors. | Moving kept parents off such hosts. One call a host for a burst's forks. Cutting during the round. |
| The wait | All four waits came when 22 groups arrived in 80 s, which is 47,000 an hour. Every machine was then 94 to 100% busy, so admission was right. Overhead was 2.3 to 3.3 cores a host, and clusters whose rollouts had ended were still running. | Putting standbys off while a host is full. |
| *Usable* | A first command's steps, mean and p99: open 37 and 147 ms, run 21 and 89, digest 16 and 134, record 13 and 40. The digest's p99 was 81 ms in the first quarter of an hour. | |
| The first `docker node ls` | Its median was 0.9 s in the first five minutes, 1.6 by the fifteenth, and 2.0 at the end. New trees on the same hosts then had 0.75. So it grows with a tree's age, and short runs hide it. Most of it is in `run`. | Counting its page faults by generation. We suspect that old parents share ever less with what other hosts hold. |
| Pace | 11 of 298 groups had a spread over 0.05, and 11 rollouts fell below 0.95, the worst to 0.88. The slowest commands all waited their 8 s for a cluster that was still behind. | Reading those eleven clusters' steps. |

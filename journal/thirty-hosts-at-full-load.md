# Thirty hosts at full load

**Thirty hosts hold 20,000 rollouts an hour, and *ready* p99 is 97 ms,** where it was 351. *Usable* p99 is 522 ms, where it was 2.4 s, and 99.9% of rollouts were good.
The goals for the slowest command, good rollouts and lost hosts are met. Those of 50 ms for *ready*, and for *usable*, the wait, the first command and the spread of pace, are missed ([the figures](#thirty-hosts)).
On 32 cores only the goal for *usable* [held in every pair](#seven-hosts-on-one-machine). Those runs ended after these began.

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

## The figures

[A later run](thirty-hosts-for-the-release.md) has replaced these in the manual.

### Thirty hosts

    bench/training.py --load light --rate 20000 --seconds 2600 --linger 130 --wait 30 --processes 4 --seed 8301

Each host is a virtual machine of 8 AMD EPYC cores and 32 GiB, and etcd has three more. Their traffic goes through tunnels that use those cores, with a round trip of 2 ms, and some lost 30% of their CPU time to the hypervisor.
Each figure is of one run. **These builds did not yet wait for a shell's pages,** which [flatters *usable*](relaying-a-fork.md#each-change-by-itself). No answer was wrong, and no fork was refused.

| 462c6d6: [300 forks of 48](../bench/results/fleet/thirty-light-20000.json), from running parents | measured | goal |
|---|---|---|
| *ready* p50, p99, max | 32, 97, 110 ms | p99 200: met. 50: **missed** |
| *usable* p50, p99, max | 198, 522, 967 ms | 150 and 400: **missed** |
| the wait for room, which those leave out: p99, max | 1.7, 4.6 s; four forks waited | 1 s: **missed** |
| a first `docker node ls`: p50, p99 | 1.6, 3.8 s | p99 1.5 s: **missed** |
| a command: p50, p99, max | 0.10, 1.5, 8.8 s | max 15 s: met |
| spread of pace in a group: p50, p99 | 0.011, 0.094 | p99 0.05: **missed** |
| good rollouts | 14,387 of 14,400 | 99%: met |
| [afterwards](../bench/results/fleet/thirty-steps.txt), a frozen host's 35 clusters answer: median, last | 3.1, 5.4 s | 4 and 8 s: met |
| … and a destroyed host's 27 | 2.5, 4.7 s | met |

| 23892b2, for two or three minutes each: p50, max | forks | *ready*, ms | *usable*, ms | |
|---|---|---|---|---|
| [`stopped_parents.py`](../bench/results/fleet/thirty-stopped-parents.json) | 108 | 25, 109 | 149, 416 | *Usable* p99 was 360 ms, which **misses** 200. Four waited, up to 1.3 s. |
| [30,700 light rollouts an hour](../bench/results/fleet/thirty-light-30000.json) | 32 | 30, 62 | 172, 366 | None waited. Of 1,536, the 1,424 that had ended were good. It is too short to show that this rate holds. |
| [18,500 mixed ones](../bench/results/fleet/thirty-mixed-18000.json), with `--idle 10 --best` | 15 | 29, 81 | 174, 224 | None waited. Of 720, 626 had ended and 597 were good; 24 others only outlasted `idle`. The slowest command took 86 s. |

### Seven hosts on one machine

    build/bin/python bench/tails.py swarm --threads 4 --memory 12GiB --group 24 --rate 4500 --seconds 326

Each host has 4 of 32 AMD EPYC cores, and a link of 112 MB/s with a round trip of 1.3 ms. Calls to etcd are not delayed. The two builds ran by turns, with three seeds and 101 forks in all
([every run](../bench/results/fleet/tails-seven-hosts-101-forks.txt)). No answer was wrong. The first pair ran on a contended machine, which cost 207145a more.
**In 476cc40 siblings did not wait for a shell's pages, as they now do,** which [flatters *usable*](relaying-a-fork.md#each-change-by-itself).

| in each run | 207145a | 476cc40 | goal, over 207145a |
|---|---|---|---|
| *usable* p50, ms | 688, 472, 470 | 143, 154, 144 | 0.4; met, at 0.33 or less |
| a first `docker node ls`, p50, s | 3.7, 1.7, 2.3 | 0.73, 0.75, 0.68 | 0.4; **missed** in one, at 0.43 |
| a command's p99, s | 7.3, 3.7, 4.5 | 2.7, 2.6, 2.1 | 0.5; **missed** in one, at 0.70 |
| CPU outside the guests' threads, s | 2,412, 1,652, 1,845 | 932, 913, 919 | 0.5; **missed** in one, at 0.55 |
| GB between hosts | 7.4, 6.6, 7.0 | 5.5, 5.3, 5.6 | 0.5; **missed** |
| *ready* p50, ms | 36, 27, 19 | 19, 17, 17 | |
| *ready* p99, ms | a refusal in each | 40, a refusal, a refusal | |
| forks refused after waiting 30 s, of 17 | 3, 2, 2 | 0, 2, 2 | |
| the others' longest wait for room, s | 26, 10, 13 | 27, 22, 12 | |
| the slowest command, s | 130, 14, 30 | 8.9, 9.0, 7.5 | |
| good rollouts, of those that finished | 854 of 939 | 1,093 of 1,099 | |
| the widest spread of pace in a group | 0.61, 0.25, 0.34 | 0.11, 0.05, 0.05 | |

From a paused and protected parent, 24 siblings on six idle hosts were usable after 77 ms at the median, and 81 at worst (`tails.py far --stopped --quiet-hosts`, five forks).

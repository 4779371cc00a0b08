# Thirty hosts, for the release

**A first `docker node ls` takes 0.76 s at the median and 2.2 s at p99,** where it took 1.6 and 3.8. *Usable* is 191 and 493 ms, now with the wait for a shell's pages, against 198 and 522 without it.
*Ready* did not improve: its p99 is 112 ms, and was 97. [Another entry](measurements-before-78276454.md#thirty-hosts) has the figures, and [run.sh](experiments/thirty-hosts/run.sh) the steps, gathered afterwards into one script. Machines and seeds differed from [the last run's](thirty-hosts-at-full-load.md), so these are no controlled pairs.

## What only more machines can say

These were written down before any machine was borrowed.

1. **What is *usable* once siblings wait for a shell's pages,** over three hops of a network that uses the hosts' own cores?
2. **Does the [steered stream](an-ageing-tree.md) keep an old tree's first command short** when nine hosts fault at once, and what does its speed cost other forks?
3. **What do forks and commands wait for** when one of thirty busy hosts is frozen, destroyed or restarted?
4. **Do 30,000 rollouts an hour hold** for longer than three minutes?

## An ageing tree

| a first `node ls`, median ms, from minute | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | forks over 1.5 s |
|---|---|---|---|---|---|---|---|---|---|---|
| 462c6d6 | 878 | 1,423 | 1,649 | 1,737 | 1,678 | 1,791 | 1,515 | 1,705 | 1,951 | 171 |
| ac7b702 | 632 | 828 | 637 | 710 | 616 | 807 | 792 | 956 | 1,024 | 20 |

Some growth remains. This run's one overload came at minute 35, but at 30,000 an hour the median also rose, from 477 to 980 ms in 18 minutes. *Usable* does not grow with age in either run, so we were wrong to expect one cause for both.

## Why *ready* still misses 50 ms

We changed nothing on its path. [The steps](../bench/results/fleet/release-steps.txt) show why the changes that we had listed would not do.

- **Much of the tail is in the client.** In eight of the twelve slowest forks, the host's steps took under 30 ms. Of 91 forks that came in bursts, 41 took over 50 ms, and of 209 others only 18.
  A burst's forks share one Python process, which sends the first group's 48 commands before it reads the next reply. Those take it 56 ms of CPU time in all on a busy machine, and no function has over 6% of that.
  Lone forks that lost 60 to 90 ms there fit its garbage collector, but we did not confirm that. The figures count all of this.
- **The hosts' own tail is the reserve round in an overload:** 53 ms at p99, in two to four rounds, with hosts that did not answer within 50 ms. Recording took 15 ms at the median, on members that lost up to 56% of their CPU time.
- **Cutting during the round was not built.** The cut is 1.2 ms at the median and 9 at p99, and this host's siblings would then need another request to the engine. An earlier scout would gain *usable* about 10 ms, by arithmetic, but would also run for forks that are then refused.

## The rest

| | what we saw | not yet tried |
|---|---|---|
| *Usable* | A first command's steps, mean and p99: open 35 and 165 ms, run 25 and 99, digest 5 and 18, record 19 and 49. The digest's p99 was 134 before the engine began it. Four of the eight slowest forks waited for the host that lost 41% to its hypervisor, and three were the run's first burst. | Giving such a host no siblings while others have room. |
| 30,000 an hour | It held for the 1,073 s that were left, with none refused and much the same times. Six of 188 forks waited for room, and the least available memory was 5.3 GiB. | A higher rate. |
| Pace | 20 of 300 groups had a spread over 0.05, where 11 had. | |
| A destroyed host | Its last four clusters answered after 6.6 to 9.0 s. Another host had been lost a minute before, which may have held [their frames](standbys-and-moves-again.md#what-a-lost-host-costs-now). We did not record whether any fork's parent was on a lost host. | |
| Digests of 0.2 to 1 s | They were 1% of commands in the machines' first minutes, and under 0.1% after the hosts were started again on the same machines. We take that for the hypervisor supplying memory that had never been touched. The faults ran in those first minutes. | |
| Memory | No machine vanished. In the long run the least available was 6.7 GiB, no host used over 24.1 of its 28, and no engine exited. | |

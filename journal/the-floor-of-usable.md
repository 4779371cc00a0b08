# The floor of *usable*

**A group's first results share a few writes to etcd, which takes 8% off *usable* on six busy cores. The engine begins a result's digest by itself, which saves the daemon a tenth of its work.
With today's machines the floor is 75 ms on 16 cores, and so is the goal. We were at about 93 there, and at 98 to 102 in [the release's runs](../bench/results/one-host-release.txt).**

The programs are in [`experiments/one-host/`](experiments/one-host), and `variants.patch` applies to d5ad1d64.

## Where the time goes

`usable_steps.py`, on 16 cores of an otherwise idle AMD EPYC: the medians of 40 forks of 48, in three runs by turns. The machine's speed moved by a fifth, and in one run by half, as the guests' row shows. The third runs were the quietest.

| | before | the engine begins digests | and a commit delay of 20 ms |
|---|---|---|---|
| *ready*, ms from the client's call | 7.5, 7.7, 6.7 | 7.1, 7.1, 6.7 | 11.1, 7.0, 6.9 |
| the client makes its last call | 33, 36, 29 | 31, 33, 32 | 47, 28, 31 |
| the first sibling has answered | 36, 39, 33 | 33, 34, 34 | 67, 52, 48 |
| half have | 94, 89, 81 | 83, 73, 83 | 122, 82, 86 |
| *usable* | 107, 104, 92 | 95, 85, 96 | 135, 89, 93 |
| core-ms: guests and digests | 1,163, 1,132, 980 | 1,001, 861, 1,021 | 1,592, 948, 1,020 |
| etcd's three members | 108, 107, 93 | 102, 87, 103 | 88, 49, 55 |
| the daemon, and the engine's thread for requests | 75, 75, 67 | 62, 57, 65 | 78, 52, 55 |
| the Python client | 62, 62, 56 | 60, 54, 58 | 73, 52, 53 |

## The floor

- **The hardware's.** A sibling runs 4.9 million instructions at 0.41 ns, hashes 6.7 MB at 0.28 ns a byte, and copies 5.7 MB at about 0.1. That is 4.5 ms, or 13 ms for 48 on 16 cores. Two writes to etcd add 11, so **24 ms**, if no cache ever missed.
- **Today's machines'.** A sibling takes 21 ms in the engine, and 19.5 in `race.py`, which has no scheduler. So scheduling has little left to give: 1,020 core-ms are 64 ms, and with those two writes **75 ms**. The goal is 0.45 of 168, or 76.
- **The other 18 ms** are 160 core-ms of etcd, daemon and client, which is 10 ms, and cores that wait while Python makes its first 16 calls, or while the last siblings end.

Of a sibling's 21 ms, translated code has 40%, refills of the TLB 22%, copies of pages and branches 11%, and hashing 9%. [Many trials](five-misses-a-thousand.md) have gone after those.

## Each change by itself

Whole runs differ by more than any of these, so variants took turns by the second in one host (`variants.py`). These are means of 95 to 115 forks of 18, on six busy cores, in ms.

| | *usable* | a sibling's answer | one command |
|---|---|---|---|
| none of the three changes below | 127 | 102 | 16.2 |
| all three | 120 | 102 | 15.7 |
| … without the commit delay | 128 | 100 | 16.9 |
| … without the engine beginning digests | 117 | 100 | 16.3 |
| … without a first command that gave way going on next | 116 | 102 | 16.8 |
| … with **a delay of 10 ms** | 119 | 96 | 16.1 |
| … and a cluster goes back to its last thread | 115 | 99 | 16.0 |
| … and also runs whole windows | 114 | 99 | 15.8 |

Only the delay stands out from the noise, which is about 3 ms.

**The commit delay.** [Group commit](group-commit.md) starts a write as soon as the last has ended, so results that trickle in keep etcd busy throughout, on the guests' cores.
Now a cluster's first result waits if five other first commands are under way on its host. The last of them ends the wait, so it is never delayed. We chose 10 ms, which costs the early siblings less.
Later commands never wait: on a busy host some are always under way, and no last one would end the delay.

**The engine begins digests.** The daemon used to hear of a command's end, ask for a cut, and then ask for its digest. Now the cut is taken in the window that ends the last awaited command, and the digest follows as an event.
We expected 1 ms of a command's 10. On quiet cores a command took 8.7, 10.3 and 8.3 ms against 11.6, 12.6 and 9.3, but *ready* moved with it, and only about 5% is the change's. On busy cores nothing shows.
Advances and streams still ask, and so does a result that later input has overtaken.

**A first command that gave way goes on next** was meant to let siblings finish in waves, and not all at the end. It gained nothing for the second time, and we took it out again.

## *Ready*

It takes about 1 ms longer than in 207145a, whose local fleet had one member of etcd. There are now three, so that a damaged disk loses no record, and the step [appeared with them](cheap-digests.md#what-each-change-gains).
We did not time one member against three, and did not win that millisecond back.

## A cluster that is polled

An audit had a trivial command that took 161 s on an overloaded host. A command is assured of a turn once it has waited long enough. But each fork or reading of the clock gave its cluster a moment's turn, and that began the wait again.
Such a turn no longer does. Beside a stream of first commands on one thread, a command took 15.3 s if polled five times a second, and 3.2 s if not. In one run since, both took 1.6 s.

## A window that has outputs

A cut still waits for the end of such a window, which is 200 µs of guest time at most. A cut that held outputs would be a new stored format. Keeping a cut from the start of each window would make a storm copy every page again in each.

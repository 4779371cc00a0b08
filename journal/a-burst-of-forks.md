# A burst of forks

**Decision:** in a burst, a group stays with its pages unless other hosts really are less busy. Single forks of one parent are made together, and an asyncio program's calls travel together.
On 32 cores, 512 copies of 32 parents are all usable in 0.44 of the time of 78276454 by `fork(16)`, and in 0.72 by `fork(1)`. **Both miss the goal of 0.3.**

## On an idle machine

    build/bin/python bench/burst.py --threads 7 --bursts 2 --linger 1.5 --seed 7
    build/bin/python bench/forks.py idle --hosts 3 --threads 8 --memory 16GiB --forks 40 --seed 7

Release builds of 78276454 and d82c4131 ran by turns, three times each, on 32 cores of an AMD EPYC. Four hosts had seven cores each. Cells are the range of six bursts, and times count from the burst's start.
The two builds differ in other ways too, among them the guest's image.

| | `fork(16)`: 78276454 | now | `fork(1)`: 78276454 | now |
|---|---|---|---|---|
| all ready, ms | 111–162 | 100–148 | 585–742 | 313–353 |
| half usable, ms | 828–935 | 564–757 | 806–988 | 705–803 |
| nine tenths usable, ms | 1,300–1,778 | 615–846 | 1,004–1,185 | 769–877 |
| **all usable, ms** | 1,353–2,129 | **626–854** | 1,089–1,393 | **783–951** |
| copies on another host | 340–437 | 0–46 | 65–112 | 0 |
| MB moved | 231–515 | 0.1–29 | 113–256 | 0.1–19 |
| transactions | 75–88 | 37–48 | 220–276 | 149–178 |
| daemons' CPU, s | 6.2–13.5 | 0.7–1.3 | 4.0–7.5 | 1.1–1.9 |
| engines' CPU, s | 26.9–37.1 | 14.6–17.4 | 19.7–26.0 | 14.1–17.1 |
| client's CPU, s | 0.20–0.22 | 0.11–0.14 | 0.64–0.77 | 0.50–0.56 |

**What stands in the way** is the first command itself. Guests' threads use 14 to 16 core-seconds, about 30 ms a copy, which is 0.5 to 0.58 s of these 28 cores. The goal would be 0.50 s by groups and 0.38 s by single forks.
Each run's first burst by groups still sent 36 to 46 copies away, and its second none. We did not find out why.

Across three hosts, with the first fork included, *usable* p99 was 518, 298 and 545 ms before, and is 446, 314 and 361. The ranges overlap, so **that goal of 0.5 is missed, and no gain is shown.** The medians were 118 to 157 ms, and are 124 to 129.

## Each change alone

    taskset -c 8-11 build/testing/bin/python bench/burst.py --bursts 2 --seed 1 --commands 1

Four hosts of 8 threads shared three cores, and etcd and the client a fourth, on a machine whose load was 50 to 180. **So trust the counts, then the CPU times, and the wall times least.**
Each cell has the two bursts of one run. "Before" is fc7e6b33. The rows that lack one change have the planted bugs `placement.no_bursts` and `placement.never_whole`, and `--linger 1`.

| by `fork(16)` | copies on another host | MB moved | daemons' CPU, s | engines' CPU, s | all usable, s |
|---|---|---|---|---|---|
| before | 366, 306 | 69, 162 | 17.0, 26.8 | 38.2, 40.0 | 23.4, 22.5 |
| now, without the wait for news | 308, 249 | 67, 76 | 13.1, 10.4 | 37.1, 27.6 | 16.8, 12.6 |
| now, without staying whole | 47, 0 | 18, 0.2 | 4.7, 4.1 | 23.6, 23.0 | 9.3, 9.1 |
| **now** | 0, 0 | 0.1, 0.2 | 3.9, 3.2 | 22.1, 17.9 | 10.5, 8.7 |

| by `fork(1)` | copies on another host | MB moved | transactions | client's CPU, s | daemons' CPU, s | engines' CPU, s | all ready, s | all usable, s |
|---|---|---|---|---|---|---|---|---|
| before | 13, 86 | 70, 163 | 569, 582 | 1.31, 1.28 | 9.9, 14.2 | 27.7, 36.0 | 2.2, 2.5 | 14.1, 17.2 |
| shared cuts, and one look for news | 69, 119 | 41, 89 | 506, 576 | 1.16, 1.31 | 9.8, 14.3 | 32.8, 35.7 | 1.4, 1.6 | 14.4, 16.8 |
| and more looks, and envelopes for forks and commands | 76, 48 | 12, 17 | 444, 478 | 1.30, 1.13 | 8.0, 5.5 | 30.8, 23.2 | 1.5, 1.4 | 15.3, 10.4 |
| **and for the question that precedes them** | 0, 0 | 0.2, 0.2 | 480, 464 | 0.83, 0.82 | 5.6, 4.5 | 22.5, 19.2 | 0.6, 0.6 | 11.6, 9.7 |

Guests' threads now have 81 to 94% of the engines' time, so what is left is the first commands themselves. Nearly all of the remaining transactions are those of 512 separate commands, which end one by one on so few cores.

## Hosts that traded their groups

Every host was asked for eight groups within milliseconds. Each knew its own new load at once, and the others' only from reports and the tree. So each took the others for idle.
Two smaller faults added to that. Room that a host had promised was in its report, but the planner took those machines for pruned, since the tree did not show them. And forks that were planned in one turn of the loop did not count each other.

We first meant to raise the price of a fetch. No price can tell an even burst from one in which all the parents are on one host, since both look the same to that host. The fact was missing, and it is known a few milliseconds later.
So a fork that would leave in a burst now [waits for it](../src/host/placement/fork_bursts.h). It counts in its host's load meanwhile. Otherwise all hosts would wait, see each other idle, and trade as before.

Above a pressure of 1, placement levelled hosts whatever a fetch cost. A group now stays whole if its host would be at most a quarter busier than the rest.
We also tried sending it whole to the least busy host. That gave up the parent's free seats, and overloaded one host with a large group, so it was dropped.

**The cost.** With 16 parents all on one host (`--parents 16 --parents-hosts 1`), that host kept 88 of the 256 copies, where 64 would be even. Those that leave also wait 20 ms or more.

## Single forks

Forty-eight calls of `fork(1)` on a running parent took 48 cuts, each of which other hosts had to fetch. They were usable after 604 ms, against 293 ms for one `fork(48)`.

A fork that finds its parent being forked now waits for that fork to end, and goes with all the others that came meanwhile. So a lone fork waits for nothing, and no timer has to guess how many more are coming.
The cut is taken after the last of them arrived, so each still has all that its client had been told.

A batch is all or none, and any failure has each of its forks tried alone. We considered giving each its own outcome within one transaction. But a host that holds room for a group
takes the first arrival for the whole of it, and every refusal would have needed a second way to be reached. Trying alone reuses the first.

**On a full fleet,** a parent's single forks now queue side by side. With three parents' calls mixed, room for four went to all three parents, and now goes to one.
They still leave the queue one at a time, each with a cut of its own. Releasing them together would have let a later one take the last seat from an earlier one, and made each freed seat cost a search by every sibling.

## Envelopes

With warm caches, our own Python costs 38 µs for a fork and 73 to 125 µs for a command. Most of the rest is gRPC's and asyncio's. One needless copy of each result was 48 of those 125 µs.

Merging commands into one `exec_each` would be cheapest, but they would share an id and wait for the slowest. An [envelope](../proto/coppice/v1/envelopes.proto) instead carries whole calls, with their headers, below the retries.
By turns in one fleet, with 128 calls at once on tiny guests, the client's CPU time for each was:

| µs, five rounds | alone | in an envelope |
|---|---|---|
| a fork | 877, 618, 327, 322, 414 | 672, 381, 204, 178, 370 |
| a command | 1,148, 1,482, 690, 552, 1,113 | 1,063, 956, 484, 395, 769 |

In the burst it first gained nothing. The hosts' logs showed 512 calls of `Environments`: a client that has been quiet for ten seconds asks for the latest revision first, and every concurrent call asked by itself.
That also spread the forks over a second. Sharing one question would have tied each call's deadline to another's host, so the questions are enclosed too.

The answers to those questions may come in several messages. Each answer woke its own call, so the calls that followed left in different turns of the loop, and fewer than four in a turn go alone.
A test failed that way once on a crowded machine. An envelope now holds its revisions until the last has come, which can delay a call only by the slowest of that host's answers to the same question.
The test that forces this uses a stream that answers one call in each message. The gain was not timed.

Threads get no envelopes. They have no turn in which several calls are known to be made, so each call would have to linger.

## A new environment's first fork

Hosts now report the environments that they have warmed, and one that has not gets no copies while the others have room. Straight after `create`, `forks.py idle --hosts 3 --threads 8 --forks 1` was usable after 0.7 and 2.2 s,
against 4.4 and 3.1 s with `placement.cold_hosts` planted, by turns on the same four cores. The group then stays on one host for its life, at a pressure of up to 1.

## The last scout's places

A trial on three pinned hosts gave 110 ms against 144 for a new stepped start, and 123 to 153 against 150 to 176 for a running parent, when a stream began with the places of the last scout. That is now built, for each environment.
Our one attempt to time it, with `tails.py far` and `data.no_last_scout`, showed nothing: medians of 653 ms with it and 562 without, on a machine so crowded that the first forks, which it cannot affect, took 589 and 1,966.
The same trial found that holding back the rest of the stream slowed the next command, and lost the gain when both were done. So that is not built.

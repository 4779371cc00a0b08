# The first four audits

**In the fourth audit, no fork, command, stream or file was lost or changed.** It found a misleading refusal, and two calls that moves could delay without limit. One of those is not fixed.

Each was made by someone who wrote none of the system, with the load, faults and [numbered checks](../tests/history/README.md#the-checks) of tests/history.
Later audits are in [checking-new-mechanisms.md](checking-new-mechanisms.md).

## The fourth audit

Five hosts and five members of etcd, each a process in a network namespace of its own, on seven cores of a machine that others were using too.
A host had 2 threads and 2 to 3 GiB, so that it was short of both. The third audit's load went on, and beside it clients did what round 2 added:

- They moved clusters at random. Others moved all the time, while a stream, a forwarded port and a command were open, or while they were forked or paused.
- They forked resting winners into groups of 12, 24 and 48, compared the copies' digests across hosts, and kept the `best` two.
- They overloaded hosts, forked with `wait`, `idle` and `deadline`, and cancelled commands.
- They grew lineages of 60 generations, which were spliced, and filled a host with 1 GB of pages that went cold.

A fault began as soon as the last was over. A host was paused for 1 to 4 s, so that its heirs were warned falsely; or it was killed soon after such a pause, or during a drain,
or at a [fault point](../src/host/README.md#fault-points) of a move. Everything was killed at once, and four members came back, one of them on an old or empty disk. The other faults are in [faults.py](../tests/history/faults.py).

| | first run | a later run | after the fixes | and again |
|---|---|---|---|---|
| commit of the system | 04286f4 | 67d38a3 | 44d2a14 | 13121bc |
| minutes | 17 | 20 | 26 | 24 |
| calls | 90,074 | 112,045 | 150,581 | 124,608 |
| faults | 31 | 30 | 38 | 28 |
| … of which disks wiped or rolled back, and restarts of four members out of five | 4 and 2 | 5 and 1 | 8 and 2 | 6 and 2 |
| forks, the copies that they made, and forks of 48 | 4,404, 13,844 and 23 | 5,642, 16,257 and 14 | 7,853, 23,073 and 31 | 6,469, 18,989 and 32 |
| groups whose digests were compared | 346 | 544 | 1,085 | 946 |
| moves, and those made to rebalance | 449 and 6 | 3,238 and 46 | 1,650 and 47 | 1,445 and 70 |
| replies on open streams and ports | 8,613 | 8,461 | 12,630 | 9,770 |
| early replays | 241 | 272 | 270 | 296 |
| cuts that were borrowed warm, or with an earlier one preloaded | 121 | 143 | 206 | 150 |
| forks that were `Overloaded` | 19 | 20 | 10 | 14 |
| commands ended by a deadline or a cancellation | 120 | 138 | 199 | 151 |
| stubs that stood for spliced ancestors | 45 | 60 | 72 | 80 |
| millions of pages merged, compressed and evicted | 5.2, 1.9 and 0.9 | 8.7, 5.1 and 11.9 | 10.0, 4.7 and 3.7 | 9.2, 4.3 and 4.1 |
| slowest call | 147 s | 163 s | 163 s | 254 s |
| checks kept | 42 of 44 | 44 of 44 | 44 of 44 | 44 of 44 |

The hosts' own counts are lower bounds, since a host that is killed takes its last second's with it. A run ended with a reading of every cluster and a `coppice check`.

The first run broke check 39 by finding 1. It broke check 22 because that check was wrong: it counted `Hosts`, which a host without a quorum may answer.
The second run, of 62,165 calls and 28 faults with three members and hosts of one thread, broke the same two. Another, of 31,247 calls, kept every check, and ended when one of our faults froze a host twice.

After the last fix, 6afb0e5, a run of 12 minutes, 41,219 calls and 14 faults kept all 44. It had no restart of four members, and its slowest call was an export of 345 s.

**One run failed, though no answer in it was wrong.** It had 44d2a14 on hosts of one thread, and made 56,861 calls through 27 faults. Afterwards each story of the load must end a round within 120 s,
and the one that fills a host with cold pages did not. Its commands were still being answered, one of them after 73 s. We did not find why they were so slow, and that run had no final reading.

| | finding | how | what was done |
|---|---|---|---|
| 1 | A live group that would not fit even on empty hosts is refused at once. The refusal advised `wait`, even to a client that had passed it. | Check 39 | It says that waiting cannot help (96e1c1f). |
| 2 | `coppice check` began again, on every host, whenever a cluster left a host that was being checked. In a fleet that keeps moving clusters, it might never end. | Two checks in a row that failed, after 69 and 39 s | It passes over a cluster that has left (44d2a14). |
| 3 | A fork of the past begins its replay again if its parent moves meanwhile. The abandoned replay runs on. With a parent that was moved every few seconds, such forks took up to 103 s, and need never end. | The slowest calls | Not fixed. The answer is right, and rebalancing moves a cluster once a minute at most. |

## The third audit

It found three wrong answers about lesser things. Five virtual machines of 2 cores: four hosts, three of them also members of etcd, and one for 18 clients. Some clients
keep to one host, and others go anywhere. They kept about 50 `minimal` clusters changing, and a family of `swarm` ones.
Every 24 s, one or two faults struck for 2 to 14 s. About once a minute, and regardless of those, came a power loss
that dropped all that was not synced, a slow disk or a bad link. A fault that a power loss cut short is not counted.

| | first run | last run |
|---|---|---|
| commit | 38fd435 for 38 minutes, 0c8e06d for 11, 5016f18 for 13 | a7c90d7 for 11 minutes, 4553e12 for 27, c6764e3 for 22 |
| minutes | 62 | 60 |
| calls | 368,953 | 345,382 |
| forks, and the copies that they made | 17,909 and 56,883 | 16,163 and 51,169 |
| groups whose digests were compared | 5,114 | 4,796 |
| cuts whose packets were counted inside, and those with frames in flight | 420 and 352 | 480 and 427 |
| exports and imports | 18 and 5 | 20 and 5 |
| readings of files that had been kept, for up to the whole run | 330 | 266 |
| longest time with no answer to anyone | 28 s | 67 s |
| slowest call | 87 s | 128 s |
| checks kept | 32 of 34: findings 1 and 2 | 34 of 34 |

| faults | first run | last run |
|---|---|---|
| power losses of one machine, and of all four | 20 and 10 | 24 and 12 |
| `kill -9` of hosts | 9 | 16 |
| engines killed, or sent `SIGSEGV` | 17 | 13 |
| `kill -9` of one member of etcd, of two, and of three with their hosts | 9, 10 and 11 | 15, 11 and 11 |
| pauses of a host, an engine, a machine, or one or two members | 43 | 29 |
| partitions both ways, and one way | 16 and 17 | 13 and 19 |
| links that lose, double and reorder | 6 | 5 |
| disks wiped: a host's, a member's, or both | 7, 5 and 5 | 4, 3 and 4 |
| disks rolled back, likewise | 6, 7 and 6 | 5, 5 and 2 |
| a member's disk wiped while another rejoined, and then `--stand-in` | | 4 |
| stores with damaged packs | | 5 |
| disks full, and held to 20 operations a second | 6 and 9 | 9 and 8 |
| wall clocks off by 30 s, an hour or 400 days | 10 | 8 |
| drains | 5 | 12 |
| in all | 234 | 237 |

Each run ended with a reading of every cluster and a `coppice check`, and once all was pruned no host held a page. In the
last, one host had only 2 GiB. A run between them, of 101,902 calls and 17 minutes, was broken off when we saw that it had
5016f18's programs by mistake. It made finding 4, and its last calls went unanswered because those programs had no `--stand-in`.

| | finding | how | what was done |
|---|---|---|---|
| 1 | A stream of events that moved to another host repeated an event, and one that moved to a restarted host skipped some in silence. | Check 33 | The client follows by number alone (d5a4c8f), and a host says when it has `missed` some (7e9d48e). |
| 2 | A fork that was sent again said that no frames had been in flight at its cut. | Check 5 | The count is in the journal (55417dd). |
| 3 | A new way to resume etcd let an empty member vote, unasked, before it had caught up. | Reading | It needs an operator's `--stand-in` (ad289a1). |
| 4 | A host may split one change into two events where another has one, so a stream that moves between them can lose the second part. | Check 33 | A transaction's changes are announced together (4553e12). Its test does not fail on the old code, since the race is rare. |
| 5 | No test noticed a partition that was left out of digests and exports. | A planted bug | `test_injected_faults.py` does. |

The audit missed one that reading found: a fork's cut could be recorded as another cluster's checkpoint (4fd29c7). The first
38 minutes ran with that bug, and never met it. [The journal](an-hour-of-faults.md) has that, and our own mistakes.

## The first two

They were shorter: no run was over 20 minutes. On one machine and on six, they recorded about 800,000 calls.

| finding | what was done |
|---|---|
| Stepped siblings parted, with no fault at all, if the parent had been running a command at the fork. | We first blamed the load. Then such a command was made to move no stepped clock (3bbe374), and the load was put back. |
| `fork(at=moment)` was refused if a checkpoint lay one input later at the same instant. | Fixed (f7b86ad). |
| A fork of the past failed with `DataLoss`, though nothing was lost. The logs fit a replay from a standby that then went away. | Such a replay begins again from the checkpoint (bb9ba77). The test stages it; we could not make the original happen on demand. |
| A time to live could run out early, on a host that was behind. | A host catches up before it grants one (aba5a00). |
| etcd's roll call counted an entry that a power cut had torn. | It checks each record's checksum (89a96e5). |
| While one of three members rejoined, the loss of another's disk left the fleet down for good. | The member can [stand in](one-disk-left.md). |
| `coppice etcd`, started again at once after `kill -9`, could exit with "port in use". | It waits for the port (e078ab6). |
| One very slow disk nearly stopped the whole fleet. | The fleet [goes round it](failover.md#a-disk-that-is-only-slow). |
| A host that was cut off from etcd alone still passed requests on to their owners. The answers were right. | The document and check 22 allow that. |

## What they left out

- The fourth audit killed processes and cut no real power, so it shows nothing about syncing. Only the third did, on round 1's code.
- The fourth ran on the build of `make testing`, on one machine, with no upgrade, rack, slow link or full disk.
- Its large groups were of `minimal` clusters. Few forks waited their whole `wait` (at most seven in a run), and their order is not checked.
- No run met an attempt that was delayed until after its retry had been refused. Checks 1 and 6 would show one that took effect, and `test_late_requests.py` stages it.
- The 48-way step has been checked on [thirty hosts](../docs/performance.md), but with one fault.
- In the third audit, only one machine lost a disk at a time, and etcd had three members. `test_fleet_faults.py` loses two, and tries five.
- No guest was hostile, and none was quarantined. The load has no capture, and repeats no request after its ten minutes.
- These four audits checked "within 1 ms" on the clocks that hosts report, which are one instant, so that check could not fail. Inside, guests checked only that no packet arrives before it was sent.
- Without a quorum, a member with an old disk may vote before it has caught up, by [a rule](../docs/failures.md#a-member-of-etcd-whose-disk-is-old-or-empty) that loses no write.
- No check is of speed. A client was given three minutes for each answer.

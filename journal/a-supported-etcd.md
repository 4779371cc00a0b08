# A supported etcd

We ran Debian 12's etcd 3.4.23, whose line ended in June 2026, and worked round three of its bugs.
We now build etcd 3.7.5 from its Go module, inside a `main` of our own that upgrades a folder in place.
The upgrade is one transaction, which rewrites only the list of members.

## Which release

| | for | against |
|---|---|---|
| 3.5.37 | It opens 3.4's folders, and serves beside 3.4. | It is the oldest line that still gets patches, so we would do this again within a year. |
| 3.6.18 | It still starts from the snapshot files that the supervisor reads. | It cannot serve beside 3.4 either, and ends a year sooner. |
| **3.7.5** | The current line. | It goes by the database alone for its members, and 3.4 kept that list carelessly. |

We built only 3.7.5. The other rows are from etcd's documents and its list of releases.

## How to get there

etcd supports one minor version a step, with every member running at each step.

| | verdict |
|---|---|
| A chain of three programs | Each step needs a quorum, so the supervisor would need its roll call for each of them. A disk from before the upgrade can come back years later, so all three would ship for ever. |
| A logical copy into a new etcd | It gives new ids and a new log. The roll call compares logs, so it could no longer tell an old disk from another fleet's. Members whose logs differ would each make another history. |
| **Each member by itself, in place** | Chosen. The log, the terms, the ids and the revisions stay, so every rule of the supervisor holds across the upgrade. |

We read 3.7's `bootstrap.go` to see what stood in the way, and found less than the documents suggest.

- It builds Raft's configuration from the database, so it does not miss the one that 3.4's snapshot records lack.
- It drops the v2 requests that 3.4 logged, which only published names and versions.
- It still writes snapshot files in the v2 format, so the supervisor's reader of rosters needed no change.
- It trusts the database's `members` bucket. 3.4 never noted a promotion there, and our members are promoted at every restart.

So the upgrade takes the list in the latest snapshot, replays the log's changes up to the database's applied index, and writes that, with the format's version as its mark.
It uses etcd's own packages for the log, the snapshot, the database and the judging of each change. A test kills it at each write and flush.

3.4 and 3.7 must not serve together: 3.7 publishes its name by an entry that 3.4 does not know. Started on an upgraded folder, 3.4 did panic as it applied the log.
A new member therefore waits while the others run 3.4. The manual's steps for a new protocol already restart every member with the hosts stopped, so they did not change.

## What went wrong

- **A learner was left out.** `membership.NewCluster` allows no learners unless told to, so the replay refused a change that 3.4 had taken. One member came up with two voters, and ended when the third published its name.
  It showed only because the test replaces one member before its last snapshot and another after.
- **A member that was sent a snapshot never finished starting.** We first blamed the machine's load, then the upgrade. A profile showed `publishV3` spinning on "too many requests".
  etcd does not move its applied index when it takes a snapshot into use, so it thinks itself over 5,000 entries behind, and refuses its own request. 3.4 published by a path without that check.
  One more entry from anybody ends it, so we first had the supervisor add an idle entry every 2 s. Seven of the next nine rejoins still took 7 s, because the snapshot had swallowed the request, and etcd waited for that to time out.
  We dropped the idle entry, and patched both faults in etcd.
- **Nearly every member that rejoined was sent a snapshot.** 3.7 drops its log's first entry from memory after 100 entries, where 3.4 waited for 5,000. We first rewrote the one test that noticed.
  Then another failed: once two members had rejoined by snapshots, no log overlapped the third's, and a log of another founding with the same ids and terms was not set aside. So the patch keeps the first 5,000 entries, and the test is as it was.
- **`etcdctl snapshot restore` of 3.4 keeps our mark,** and the former members with it. The manual names that command, so a database that has applied only a founding's entries has its members replayed too.
- **Entries may lack their type.** 3.7 encodes with another protobuf library, which leaves out fields that are not set. `FindEndOfDamagedLog` looked at an entry's second byte, and now parses it.

## What was deleted, and what was not

The work-rounds for etcd's issues 17780 (a compaction at the latest revision) and 18089 (a watch from the compacted revision) are gone, and so is the table of versions that lose writes.

The parsers stay. etcd's `wal` package takes a record with a wrong checksum for a torn write if any of its sectors is blank, and reports a shorter log. Our values often hold zeros, and a log that seems shorter can be outvoted.
`NoFlippedBitMakesItLookShorter` checks exactly that. `bbolt` maps the file and panics on damage, and waits for the lock of a running member, whereas the supervisor reads damaged files and those of running members.
A Go program could take the database's place, at the price of a process and a protocol for about 130 lines. We did not build it.

## What it costs

Three members ran on four cores of a machine at a load of about 90, with their folders on tmpfs, and with no hosts. The two versions took turns, so trust the CPU and the memory more than the waits.
A command is a transaction of the real shape, and then a read at a second member. CPU and memory are those of all three members.

| | 3.4.23 | 3.7.5 |
|---|---|---|
| 100 lone commands a second: CPU for each, ms (three runs) | 5.6, 5.8, 6.2 | 6.9, 6.3, 6.2 |
| the same: median wait, ms | 4.7, 5.7, 5.4 | 5.8, 5.6, 6.1 |
| the same: memory after 5 s, MiB | 136 to 141 | 111 to 114 |
| 2,000 puts, 100 at a time: CPU for each, ms (one run, side by side) | 1.14 | 1.09 |
| 32 commands in a transaction: CPU for each, ms (three runs, and four) | 0.46 to 0.50 | 0.46 to 0.53 |
| the same: memory after 16 s, MiB | 415 to 471 | 344 to 408 |

So 3.7 needs about a sixth less memory, and perhaps a tenth more CPU for a lone command. The ranges touch, so a quiet machine must settle that. We did not time a whole fork on both.
`GOGC=400` saved 6% of the CPU of the puts for 28% more memory, in one run, and we left it out.

A first build takes 165 CPU seconds, beside the C++ compilers. On four busy cores, an earlier form of it took 58 s. We did not time a first `make demo`.

# Fewer and cheaper checkpoints

**Decision:** a cluster that nobody is using may run three times as long between saves, a lone host saves those in use by what replaying them all would take, and saves and collections cost less.
The daemon's CPU time fell by 63% for a crash-looping Swarm, and by 32 and 43% under the training load, with recoveries about as long as before.
**The goal of a half is missed on a full host.** Its clusters in use are saved as often as before, because their recovery has no time to spare.

## The problem

A lone host saved each cluster after [every 10 s of its CPU time](admission.md), which took about a tenth of the host. Nearly none of those checkpoints is ever read.
A profile under the training load showed where the time went, in per cent of all that the daemon and the engine used:

| | |
|---|---|
| The engine: hashing and merging | 1.2 |
| The engine: copying pages into a message, and sending it | 2.3 |
| The daemon: receiving it | 0.6 |
| The daemon: zstd 1.8, and then SHA-256, the catalog and the write | 3.3 |
| Collections: the engine naming every page that it relies on | 1.6 |
| Collections: marking and sweeping | 1.0 |

The profile that had led us here saw only the daemon, and put all of the catalog's time down to saving.

## What a recovery needs

We had hoped that the 10 s were far too careful, since a replay is unpaced and runs its members in parallel. They were not. With four cores and 23 to 60 s of CPU time to replay,
the last cluster in use answered 19 to 29 s after `kill -9`. That is two to three times the work divided by the cores: pages have to be loaded, clusters that are back run on, and the longest replay ends alone.
On a full host, the work to replay grows with the interval between saves, so there is nothing to gain there.

Our first rule let that work reach 15 s for each core. It halved the daemon's time, from 26 to 13 s, and its one recovery took 38 s where the old rule's took 27. We dropped it.
[The rule that we kept](../src/host/recovery/checkpoint_policy.h) counts on half of the cores. It saves less often in two cases:

- **The host is not full.** A replay may then take 15 s, and members that ran in parallel count once. No cluster is saved for its cost sooner than before.
- **Nobody is using the cluster.** A replay ends at the last instant that a client was shown, so what a finished rollout or a waiting parent has run since is never replayed.
  Such clusters now get three times the limit, for standbys too. The longer replay is at stake only from their next use until the save that it brings about.

Recoveries that nobody has asked for now wait for those that somebody has, and at most half as many run as there are cores. So a cluster that is first asked for late may still have its replay before it.

## What is cheaper

| | |
|---|---|
| A batch of 1,024 pages was copied into a message, a frame and a receiving buffer, of 4 MiB each. | The heap gives memory back after a second, so much of that was page faults. The message now borrows the pages, and passes through 64 KiB at each end. |
| A collection ran whenever the store had changed, for a twentieth of a core and more. | It costs the same for one checkpoint's garbage as for twenty's. It now rests ten times as long while the store grows slowly and most clusters stay. |
| Each blob that the engine named was looked up twice, one at a time. | Look-ups go by shard, with several under way: 0.08 µs each instead of 0.19, among 600,000. |

We left zstd at level -1. [Level -3](experiments/page_codecs.cc) takes 5.5 µs a page instead of 7.6, but writes 19% more, and smaller hash tables gained nothing. LZ4 would make packs that a rolled-back host cannot read.
The daemon still hashes what the engine has hashed, since it trusts nothing from there.

## Before and after

`bench/checkpoints.py --wait 30 --rate 600 --seconds 120 --kill-at 115`, on four cores of a machine with a load of 50 to 80. Each cell is one run, and there are only two pairs.

| | seed 1: ab93b29 | now | seed 3: ab93b29 | now |
|---|---|---|---|---|
| the daemon's CPU time, s | 26.1 | 14.9 | 19.8 | 13.5 |
| the engine's, s | 282 | 253 | 221 | 224 |
| checkpoints | 21 | 16 | 14 | 13 |
| collections | 10 | 3 | 14 | 4 |
| the store at its largest, MiB | 836 | 816 | 620 | 705 |
| clusters in use answer after: median, last, s | 17, 27 | 20, 28 | 15, 24 | 13, 21 |
| the others, asked after those: slowest, s | 0.2 | 14.8 | 4.1 | 7.4 |

With groups of 4, half of the rollouts are protected, and each of those gets a checkpoint under any rule.

One crash-looping Swarm in use, for 45 s, cost the daemon 8.7 s before and 3.2 s now, with 5 checkpoints and 2 (one run each). We did not time its recovery.

## What is not done

A hang takes 12 s to find, so a full host of this size misses its 30 s after one, as it did before. Faster recovery is what would allow fewer checkpoints.

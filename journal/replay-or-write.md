# What "saved" means: replay from lineage, or write the pages first

## The problem

A fork that has been reported ready must survive a crash. Its state is the parent's pages, and some of
those exist only in RAM. There are two ways to make that safe.

**Write first.** Checkpoint the cut, and then record the fork. Recovery loads the checkpoint. This is
what snapshot systems do, and it needs no determinism.

**Replay.** Record only where the fork left its parent's history: an instant, an input count and a
fingerprint. The parent's inputs are in the journal already. Recovery loads the nearest checkpoint and
runs the lineage again. Checkpoints are written in the background, to bound that.

We built both. The first is `experiments/write-before-ready.patch`, which applies to the commit that
added it. It has every advantage that our store can give it: the write is incremental, compressed and
deduplicated, it is made once for the whole group, and the parent runs on meanwhile.

## What we measured

All on one host with 16 engine threads. The machine's 32 cores were shared with other work, at a load
of 40 to 85, so tails are inflated, and only differences of several times mean anything.

The training load on `swarm` (`bench/training.py --group 8 --commands 8 16 --think 0.5 --parents 4`).
Each pair has the same seed, and every answer was right. There are too few forks for a p99.

| | replay | write first | replay | write first |
|---|---|---|---|---|
| rollouts offered an hour; forks; load | 2,500; 8; 40 | 2,500; 8; 46 | 5,000; 26; 41 | 5,000; 26; 81 |
| *ready*, median and worst, ms | 6.8, 23 | 892, 2,888 | 7.1, 21 | 812, 6,255 |
| *usable*, median and worst, ms | 66, 729 | 970, 3,074 | 65, 2,082 | 896, 6,558 |
| background checkpoints | 17 | 15 | 54 | 29 |
| written to disk, environment included, MiB | 1,074 | 928 | 2,432 | 1,651 |

Writing first at its best is an idle parent that is forked again and again, so that little has changed
since the last write (`bench/forks.py idle`, 100 forks of 48, load about 80):

| *ready*, ms | replay | write first |
|---|---|---|
| median | 9.5 | 125 |
| p99 | 49 | 238 |

At its worst, each of five machines keeps rewriting 256 MiB. With replay, 12 forks had a median of 6.6 ms
and a worst of 38. Writing first had not finished its 12 after several minutes, and we stopped it.

The other side of the trade. Five `minimal` machines each write 64 MiB of random bytes; we fork 48, kill
the host, and start it again (8 threads, load about 25, three rounds):

| s | replay | write first |
|---|---|---|
| *ready* | 0.004, 0.004, 0.004 | 1.9, 0.11, 2.4 |
| from the kill until the host serves | 0.44, 0.47, 0.55 | 0.53, 0.50, 0.46 |
| until one sibling answers | 4.3, 4.1, 4.4 | 0.96, 0.97, 0.89 |
| until all 48 have | 4.4, 4.3, 4.5 | 1.1, 1.1, 1.05 |

(The 0.11 is our mistake. The parents were stepped siblings, so they drew the same "random" bytes, and
the store most likely still had them from the round before.)

With replay, 60 reseeded forks of `swarm` that had each run one command, and then 10 s unobserved, came
back as follows (`bench/forks.py recovery`, two crashes, load 17): serving after 0.18 and 0.19 s, one
cluster after 1.8 and 2.0 s, and all 60 after 2.0 and 2.4 s. Time that no client saw is not replayed.

## What we chose

Replay. It takes most of a second off every fork of the training load, and adds some seconds after a
crash. Writing first misses the 200 ms target even with an idle parent, and this is before its pages
have to reach two more hosts.

## What surprised us

**Replay wrote more to disk, not less.** We had expected short rollouts to need no checkpoint. But a
child inherits its parent's replay cost, so a group forked from a parent at 8 s of cost passes the limit
of 10 s almost together, and each sibling gets a checkpoint that a prune soon throws away. Writing first
starts every child at zero. The gain of replay is in when the writing happens, not in how much. We think that saving the
fork's own cut in the background, once for the group, would give both; we have not tried it.

**One sibling takes nearly as long to recover as all of them.** That is the design working. Replaying
each cluster by itself would cost the parent's history 48 times, and worse, would leave 48 private
copies of pages that used to be shared, so a host that fitted its budget before a crash would not
after. So `Replayer` takes a cut wherever a child left the history that it is running, and the
children start from those.

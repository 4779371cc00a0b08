# Standbys keep their path and their interval, and moves waste less

**Decision:** standbys and moves stay off `Prepare`, and a standby is still sent for each 12 s of CPU time. Moves send their pages once and outlast a burst, and recorded frames are compressed.

## Why not one path

The plan was one way to put a cut on another host. Forks and preloads have it, in `Prepare`. We looked again at moving the other two there.

| | |
|---|---|
| A fork's stream, to the level *stored* | It had [lost already](standbys-as-diffs.md#options): three times the CPU time for a page, and 13 to 16 MB against 8. A fork wants pages in RAM at once, and a standby is almost never read. |
| A new level that stores the diff | The bytes and the pull would be today's. But a replica may vanish, whereas the journal names a standby, so the heir must keep it by the claims that `Keep` has. Checkpoints need those in any case. Only `BlobService::Hold` would go, which is 27 lines, and `CutReplicas` would gain a kind of replica that is never opened. |

So there are two paths, by what the receiver promises. `Prepare` makes a cache in RAM, and `Keep` makes a copy on disk that the journal may name. They share the link's scheduler and the record of peers' health.

## Rarer standbys

    build/bin/python bench/tails.py swarm --memory 3584MiB --seconds 140 --rate 1000 --host-options=--standby-every=24

Three hosts of two cores on a crowded machine, at bd21cb9. Each column is one run of 18 rollouts with the same seed.

| a standby for each | 12 s | 24 s |
|---|---|---|
| MB between hosts; of standbys, with those of six moves | 487; 238 | 303; 114 |
| CPU seconds of guests; outside them | 266; 149 | 302; 135 |
| forks refused, of six | 3 | 3 |

So half as many standbys would come near the goal of half the bytes, but would free only a tenth of the overhead, or 3% of a host. The [simulation](parallel-replay.md#what-else-could-shorten-it) prices that at 6.4 and 11 s for a lost host's clusters, against 4.2 and 7.3.
Parallel replay does not change the sum: an heir is short of cores, not of threads. Recovery time comes first, so the interval stays.

Putting standbys off while a host is full has the same sum, at the worst time, since the heirs are then full too. Thirty hosts sent about 0.3 a second each, at under a second of CPU time. That is a tenth of the 2.3 to 3.3 cores that made bursts wait. We did not build it.

## Moves

Of about 50 rebalancing moves on seven busy hosts, 3 to 12 were given up. We read the logs of two runs on three hosts.

| what they showed | the change |
|---|---|
| Both moves that were given up had nearly caught up: their replays took 2,498, 413 and 571 ms, and 2,971, 1,495 and 1,349. One round that was not a fifth shorter than the last ended the move, and one command is enough for that. | Three such rounds are allowed. One that is longer than the first, and than 2 s, still ends it at once. |
| One move sent its pages three times, 13 to 16 MB each, because each round took over 4 s. But a diff repeats the last one, so no round could be shorter. | Pages go again only after a round of 64 MiB or more. |
| An ordinary standby of the same cluster went to the same host meanwhile. | None becomes due while a move's is under way. |

`MoveRounds` now makes these decisions, and its test has those rounds.
In one more run with the same seed, no move sent its pages twice, and standbys took 126 MB for 24 rollouts, against 238 for 18. But two of six moves were still given up.
One was diverging, at 5.0 and then 9.0 s, and rightly stayed. The other took 577, 532 and 754 ms, which is why the 2 s were added. **We have no count on seven hosts.**

## Frames

They were 14% of all bytes, and travelled as they were recorded. Compressed, they were 30 MB in that run, against 29 for a quarter fewer rollouts. Most of a Swarm's traffic is encrypted.
On seven busy hosts they were 88 to 91 MB in 50 s, where [an earlier build](parallel-replay.md#measurements) had sent 104 to 108. We had hoped for 40%.

## What a lost host costs now

`bench/lost_hosts.py` replaces the modes `failover` and `restart` of `tails.py`, and forks once a second meanwhile. [The figures](measurements-before-78276454.md#losing-one-of-seven-hosts) are 0.4 to 0.7 times 207145a's, **against a goal of 0.4**.

- **A parallel replay got only 0.6 to 2.2 cores** of its heir's four, where one in lockstep had 0.4 to 0.9. The hosts were 75 to 80% busy before the loss. The longest replays had 8 to 11 s of CPU time, and took 4 to 9 s.
  More would have to come from the heir's own clusters, whose commands' p99 already rises from 2 s to between 3.6 and 7. We did not try that.
- **A second loss can find its frames gone.** In two runs the longer replays after it had frames only for their last 16 to 19 s, which was the time since the first loss. So the frozen host had presumably held them. Nothing sends them again, but the next standby makes them needless.
- **After SIGTERM,** eight clusters left in 8 to 15 s. The median cluster's longest wait was 45 to 670 ms, and the worst 0.4 to 2.2 s. We did not trace the worst. Any command's p99 was 1.7 to 2.1 s before the faults.
- **Bytes** were 0.84 to 0.96 times 207145a's under this load, which is nearly all standbys, for 16 to 28% more commands.

# A standby is sent and stored as a diff

**Decision:** the owner's engine compresses a cluster's changed pages against the environment's, and the heir stores the result as it is. Only a recovery or a move applies it.
One Swarm's move took 1.45 s of CPU time in place of 2.75 to 3.8, and 8.1 MB in place of 9.8 to 10.3. A standby that is never used also saves the applying. **The goal of half the bytes is missed.**

## The problem

Standbys were 70% of the bytes between hosts, and about half of the daemons' CPU time. On four busy hosts, the threads for deltas and collections took about 2 s for each standby. Siblings come due together, and their host's guests then lagged.
For each page, both daemons read a base from disk, expanded it and checked its hash, and the receiver compressed the page again to store it. Yet nearly all standbys are thrown away unread.

## Options

| | CPU time for a page | bytes | |
|---|---|---|---|
| Deltas by hash, as they were | about 50 µs | 1 | Still used for checkpoints, which must be stored whole. |
| Plain frames | 20, by arithmetic | 2.2 to 2.5 ([measured earlier](the-cut-on-the-heir.md)) | Not built again. |
| A fork's stream, by `Prepare`, to the level *stored* | 27, by arithmetic | The stream of a Swarm after 25 commands was 13 to 16 MB, against 10 for deltas. | It sends all that differs from the environment, and each page passes through the heir's RAM. |
| **A diff that stays compressed** | 8.5 to compress, and the walk | 0.8 | |

We had planned the third, so that there would be one way to send a cut. It lost on both counts, so standbys and moves are **not** on `Prepare`. They share one path with each other, and the pull with checkpoints.

A diff is a manifest like any other. It names the base's trees, with the changed pages put back, and a few files of compressed pages. So the store, the collector, the pull and reading from another host needed no change, and a base cannot be collected from under it.
The objections to [stored deltas](deltas.md) do not hold for a standby, whose loss costs only time.

Pages go by place, so a second diff repeats the first, except where whole chunks are equal. Three kinds therefore stay blobs, which cross once: noise, duplicates, and the oldest beyond 384 MiB.

## One move

A stepped Swarm after 25 of an operator's commands, to a host that has its fork's cut, on a busy machine. Each column is one run, and all gave the same digest.

| | f13be247 | with the relay, and no diff | diff |
|---|---|---|---|
| daemons' CPU time, s | 2.26 | 2.44 | 0.56 |
| engines', s | 0.49 | 1.37 | 0.89 |
| MB, both ways | 9.8 | 10.3 | 8.1 |
| blobs that the heir stores | 30,363 | 30,363 | 4,538 |

On thirty hosts, in one run of each build at different rates, a cluster's first standby averaged 15.3 MB before (n = 1,172) and 14.3 after (887), and its second 17.2 and 17.3.
Those figures leave out the requests, which were a further quarter and are now a twenty-fifth. Each took 3.3 s in both runs, but a diff is made at a third of a guest's weight.

On seven hosts, all traffic was 13.5 to 15.5 MB for each admitted rollout, against 18.3 to 23.8 in 207145a. Standbys were 43 to 47% of it. We did not time a failover from a diff against one from deltas.

## The codec

We had expected to save 40% of the bytes. But requests and branches were all that there was to save, and no codec does much better on the 41,693 pages that remain, of which a third are zero.

| | pages in a frame | zstd level | MB | ms |
|---|---|---|---|---|
| the base's pages as a prefix | 256 | 2 | 7.84 | 266 |
| | **256** | **3** | **7.25** | **353** |
| | 2,048 | 3 | 6.97 | 560 |
| | 256 | 5 | 6.87 | 1,413 |
| XOR, as in a fork's patches | 64 | 1 | 9.36 | 211 |
| equal words made zero | 64 | 1 | 8.55 | 214 |
| | 2,048 | 3 | 7.32 | 290 |
| ... with long matches | 16,384 | 3 | 6.72 | 491 |

Half the bytes would need fewer standbys, and recovery time outranks that.

## A fault that review found

The first version took any manifest with files under `diff/` for a diff. A machine may have that name, and none of its checkpoints would then have loaded. The record now says `is_diff`, and no machine can have the files' names.

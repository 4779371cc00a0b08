# Pages are sent as deltas, and stored whole

**Decision:** copies and standbys cross the network compressed against an earlier cut that both hosts have. The receiver stores each blob whole.
Three hosts under the training load then send each other 26 and 29 MiB a rollout, where they sent 50 and 59, and their daemons use no more CPU time in all.
Stored deltas would about halve what a checkpoint adds to a disk, but no earlier build could read them, and a host may be rolled back.

## The problem

Sixteen hosts sent 269 MiB for each rollout, and [most of a fleet's traffic is standbys](standbys.md). A blob was compressed alone, though its
receiver nearly always had an earlier version of the same page.

## Which encoding

[The experiment](experiments/page_codecs.cc) takes the blobs that a child's checkpoint has and its parent's lacks. Three Swarms each ran 30 of an operator's commands.
Times are CPU µs for each blob of the first child, on a busy machine.

| MiB | 32,014 blobs | 42,968 | 72,671 | to compress | to expand |
|---|---|---|---|---|---|
| each alone, zstd -1, as stored | 20.8 | 27.5 | 47.1 | 7.6 | 2.9 |
| 256 in a frame, no bases, level 1 | 18.2 | | | 4.6 | 1.9 |
| each against its base, level -1 | 9.7 | 12.3 | 29.6 | 5.9 | 2.6 |
| **256 against their bases, level 2** | **8.0** | **10.1** | **24.3** | 5.7 | 1.9 |
| … level 3 | 7.5 | | | 7.6 | 1.8 |
| … level 5 | 7.2 | | | 25.6 | 1.9 |
| … level 1, whose window is shorter than the batch | 14.2 | | | 7.2 | 2.1 |

We had expected to save 30%, as a trial on pages alone had. But up to a fifth of the blobs are branches, each of 32 hashes that do not compress, and most of those hashes
are in the branch's base. We had also expected a prefix to slow zstd down. It finds longer matches, and is faster.

A blob's base is found by walking two trees side by side, so there is no index of similar pages. The receiver reads a base before it names it, and the sender says which bases it used. Neither has to
trust the other's store, and each blob is still checked against its hash. Naming bases doubles a request, to 64 bytes a blob.

## Why they are not stored

| | whole | as deltas |
|---|---|---|
| The three checkpoints above | 95 MiB | 52 MiB |
| To read a page | one read, one frame | two reads, two frames |
| One damaged page | loses that page | loses every page that is based on it, on that host |
| A pruned parent's pages | are collected | stay while a descendant's deltas name them |
| A host that is rolled back | reads its store | takes every delta for damage, on all three copies |

The last row decided it: promise 74 says that a rolled-back host loses nothing. We measured the bytes and the codec, and did not build the rest. The saving is also smaller than it looks. Under the load below a
host's store is about 400 MiB at the median, and over half of that is the environment, which has no base.

We came back to this with [a model of such a store](experiments/stored-deltas), on four generations of three Swarms that each ran 30 commands. A delta names its base in 32 bytes, and a base is always whole.

| MiB, in one run | whole | as deltas | of which only bases | most deltas on one base |
|---|---|---|---|---|
| the environment | 368 | 368 | | |
| and all twelve checkpoints | 720 | 582 | 0 | 114 |
| and two of the first generation | 423 | 399 | 0 | 27 |
| and two of the fourth, their ancestors pruned | 454 | 428 | 3 | 26 |

We had expected the bases of pruned ancestors to eat the saving. They do not, since the environment or a survivor still uses nearly every base. But the saving is 12 MiB a checkpoint, or 6% of a store that keeps two of a group,
and one damaged page would take up to 114 others with it. A lone host would then lose checkpoints that had overwritten the damaged page, and no longer contain it. The decision stands.
If disks come to matter, the first step is a release that reads deltas and writes none, so that the next one can be rolled back.

The price of sending deltas is that a receiver compresses each blob again, and that both hosts read its base. By the figures above that is about 20 µs a blob.

## Three hosts

`bench/checkpoints.py --hosts 3 --threads 2 --overcommit 100 --rate 480 --seconds 90`, on four cores of a busy machine: 12 rollouts in groups of 4, every answer right. Each cell has two seeds, with one run each.
The later build also has [fewer standbys and collections](fewer-checkpoints.md), which is what pays for the deltas' CPU time.

| | ab93b29 | with deltas |
|---|---|---|
| all calls between hosts, MiB | 606, 711 | 307, 349 |
| standbys sent | 9, 11 | 7, 8 |
| MiB for each standby | 33, 35 | 16, 17 |
| the three stores, median and most, MiB | 1,231 and 1,765; 1,404 and 1,784 | 1,200 and 1,689; 1,226 and 1,753 |
| the daemons' CPU time, s | 69, 78 | 65, 72 |
| the engines', s | 282, 330 | 256, 307 |

## What is not done

- A borrowed cut's [recently used pages](warm-hosts.md) come as plain frames, since its siblings are waiting and the lender's frames serve every host of the group.
- A cluster's second standby is compressed against the fork's cut, since its owner keeps no copy of the first. The first [would save 3 to 10%](the-cut-on-the-heir.md).
- With three hosts, every host has every checkpoint. In a larger fleet a receiver more often shares only a borrowed cut or the environment with the sender, and [the environment serves nearly as well](the-cut-on-the-heir.md).

# Compressing resting clusters in RAM

**When memory is short, a cluster that has rested for 10 s is compressed a page at a time, by zstd, against its nearest relative's page.**
A page then takes 360 bytes, against 648 by zstd alone and 909 by LZ4, and a Swarm that has done a rollout holds 22 MiB.
375 of them fit in 16 GiB with no page evicted, and answered in 0.76 s at worst. The goal of 1,500 in 64 GiB is the same share for each.

## The problem

[Six hundred](six-hundred-stepped-clusters.md) clusters filled 64 GiB, and most of their pages were on disk. Each came back through the daemon,
at 45 to 130 µs, or in bulk on cores that had to be idle. We had decided against a compressed tier, because the kernel's cache of the store is one.
But that cache lies outside the budget, and a host with no RAM to spare has none.

## The codec

These are the 36,148 pages of one rollout of 35 commands that were neither zero nor equal to any page of its parent, a sibling or its own.
[The program](experiments/compressed-ram/codecs.cc) ran once, on a busy machine, with the base page already at hand.

| a page at a time | bytes | MiB a cluster | µs to compress | µs to restore |
|---|---|---|---|---|
| LZ4 | 909 | 31.3 | 4.3 | 1.3 |
| LZ4, with the parent's page as a dictionary | 496 | 17.1 | 3.9 | 1.3 |
| zstd −1 | 648 | 22.3 | 6.9 | 2.9 |
| **zstd −1, with the parent's page as a prefix** | **360** | **12.4** | 6.5 | 2.6 |
| … with a sibling's page instead | 366 | 12.6 | 6.4 | 2.8 |
| zstd −1 of a bitmap and the words that differ from the parent's | 364 | 12.5 | 6.4 | 2.3 |
| zstd 1, with the parent's | 347 | 12.0 | 8.6 | 3.3 |
| zstd 3, with the parent's | 330 | 11.4 | 8.5 | 3.1 |

We expected a prefix to cost CPU time, and it saves a little, since longer matches leave less to encode. Tuning zstd's hash table and shortest
match [gained nothing](experiments/compressed-ram/codecs.txt). LZ4 with a dictionary is a fair second, but 38% larger, and another library.

The codec hardly affects the time to answer. `docker node ls` decompresses 5,300 pages at the median and 18,000 at p99. Multiplied out, and counting
one base for each page, that is 7 and 23 ms by LZ4, 15 and 52 by zstd, and 29 and 99 with a prefix. We did not build the other two into the engine:
an answer from a cluster that is not compressed at all takes 139 ms at the median and 645 at worst.

## Finding a base, and keeping it

| option | why not |
|---|---|
| Each cluster keeps the cut that it was forked from | That keeps every page that it has since rewritten, compressed or not, for as long as it lives. |
| The base is a node, which may be spilled | Restoring a page could wait for the disk or a peer, or fail. So could a `Peek`, on which a peer is waiting. |
| The base is a node, pinned in RAM | It needs a count of pins on each node, and a pruned parent's pages stay at full size. |
| **The base is another compressed copy, with a count of its own** | Each base is one more decompression. |

So a copy needs nothing from any tree, and eviction, pruning and writing need not know about bases. At most two bases lie under a copy. One that would
be the third uses its relative's base instead.

The surprise was that a sibling's page serves as well as the parent's. So nothing has to be kept for the purpose: the base comes from the nearest
relative that is itself compressed. That matters because the parent is often pruned, or live, and to clone a live cluster makes it copy its working set.
A cluster with no such relative is compressed alone, and then serves the others.

## The rest of the design

- **A page keeps its copy when it is used.** Compressing it again is then free, and so is a wrong guess that it was cold. A node grew from 56 bytes to 64 for that.
- **Merging comes first**, because only an indexed page is sure not to change. It drops the zero and equal pages, and hashes nothing that a digest has hashed already.
- **Copies are on the process's heap.** The pool's slabs take 2 MiB for each size of block, and return only whole chunks of small blocks. The heap's waste is charged
  to the budget, since the meter asks the kernel. When we pruned 24 of 40 clusters, the pool shrank by 354 MiB and the two processes, less the pool's spares, by 279 within 6 s.
- **The compressor walks a cluster's trees and frees the frames itself.** Eviction scans the whole index and empties every TLB; this retires only the frames that went.
- **It starts a sixteenth of the budget before the reclaimer does**, and starts no more clusters than the shortage needs.

## What we had missed

The first run was refused its 85th cluster or so, with half of the budget free. Every stepped cluster reserved 40 MiB for as long as it lived, so 64 GiB could never
have admitted more than 1,146. A compressed cluster now reserves what it holds, and at least 10 MiB. It gets the rest back unchecked, since a command cannot be
refused. If all wake at once they are spilled and stalled as before, but on a full disk more of them can now stall than the reservations would suggest.

An equal share among hundreds of resting clusters also made every running one *heavy*, and so the first to be spilled. Shares now leave out compressed clusters and what they hold.

## Results

[One run each](../bench/results/compressed-clusters.txt), on four cores of a machine whose load was 18 to 68. Every answer was right.

| | GiB in use at the end | pages evicted | answer, ms: p50 | worst | over a second |
|---|---|---|---|---|---|
| **375 in 16 GiB** | 12.7 | 0 | 212; 158 with the kernel's cache dropped | 756 | 0 |
| **280 in 12 GiB** | 9.5 | 0 | 187; 205 | 924 | 0 |
| 150 in 6 GiB, before the change to shares | 4.8 | 3.8 million | 427; 529 | 1,835 | 19 |

The last has nearly the same share for each, and does not fit. The environment, the processes and the clusters that are running or have only just stopped take about 3 GiB,
and partly spilled clusters are recalled as before.

In the first, each further cluster added 17 MiB of copies. With its nodes and branches it holds 22 MiB. About 4 more are outside the pool: the heap's waste, and the store's catalog,
since half of the rollouts were long enough to be checkpointed. That makes 38 GiB for 1,500, of the 56 that can be used before anything is spilled. **We have not run 1,500.**

| 48-way *ready*, ms | n | p50 | p99 | worst |
|---|---|---|---|---|
| load 18 to 38: calm | 65 | 7.7 | 17.3 | 17.3 |
| … while compressing | 85 | 7.2 | 17.6 | 17.6 |
| … while evicting | 154 | 7.1 | 16.9 | 18.7 |
| load 40 to 68: calm | 326 | 7.6 | 265 | 442 |
| … while compressing | 1,339 | 8.5 | 26.3 | 258 |

The second run misses 20 ms, but by more when nothing was being compressed. Other programs shared its cores and disk, and we did not trace the slow forks.

## Not done

Cuts that no cluster holds, such as standbys, are spilled and not compressed. A spill decompresses each page and compresses it again. Eviction scans the index,
which for 1,500 clusters would have some 60 million nodes, so a host that overflows at that size may be slow to make room. Reservations shrink only when memory is
short, so clusters that have written almost nothing are still limited to 1,146.

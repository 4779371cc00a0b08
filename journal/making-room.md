# Making room

A tree of clusters can hold many times the budget. The pool is therefore a cache of the store, and
this entry is about what it drops, when, and how it gets it back. All figures are from a shared
32-core machine at loads of 15 to 50, so only large differences mean anything.

## Spilling is checkpointing

A running CPU writes to its own pages through raw pointers, so they cannot be hashed or written out
behind its back. Instead of a second protocol for that, the reclaimer clones the cluster's trees, which
costs microseconds and freezes every page, and saves the clone as it would a checkpoint. Merging equal
pages falls out of it, since saving indexes nodes by hash: it adds 0.11 µs a page to the 3.5 µs of the
hash. So we have no swap file and no scanner for duplicates. The price is that a page which is written
again after a spill is copied once more.

## What to drop first

Our first reclaimer dropped any page that had a copy on disk before it spilled anything, since that is
free. But the pages that have a copy are above all the environment's: the kernel and libraries that
every cluster shares. One hog would push them out again and again while its own pages stayed.

Now each node has the tick at which it was last used. Stored pages that have been idle for a second go
first. Then the clusters with most that is new are spilled, and those over their reservation wait
meanwhile. Pages in use go only when there is nothing left to spill, or the budget is about to run
out. There is no list to keep in order: the index is by hash, so a few of its shards are a fair sample
of ages.

`bench/forks.py spilling --environment minimal --memory 4GiB` forks and commands a quiet cluster beside
a hog that writes 7.3 GiB of noise over and over. The old order is
`experiments/eviction/any-stored-page-first.patch`, which also ignores age altogether.

| the quiet cluster | no hog | any stored page first | by age (two runs) |
|---|---|---|---|
| command, p50 | 8 to 11 ms | 31 ms | 10, 12 ms |
| command, p99 of 300 | 23 to 28 ms | 206 ms | 71, 92 ms |
| 48 forks usable, p50 | 88 to 171 ms | 308 ms | 129, 142 ms |
| 48 forks usable, worst of 30 | 256 to 263 ms | 1,718 ms | 337, 716 ms |
| 48 forks ready, p99 of 300 | 14 to 17 ms | 16 ms | 23, 20 ms |
| the hog spills | | 570 MiB/s | 320 to 550 MiB/s |

The hog pays for it, as it should. The tail of commands is still three times the quiet one.

## Reading ahead: we guessed wrong

We began by fetching all 32 pages of a branch at each fault, sure that the round trip to the daemon
would dominate. It does not: a page costs 9 to 16 µs to read, decompress and check, and a guest's
faults are scattered. We timed the first command on all machines of a Swarm that had just been opened
from its checkpoint, counted what it had fetched after a `docker node ls`, and timed a guest's scan of
256 MiB after a restart.

| pages a fault | first command | fetched | scan |
|---|---|---|---|
| 32 | 0.64 to 0.70 s | 314 MiB | |
| 8 | 0.44 to 0.47 s | 168 MiB | |
| 1 | 0.29 to 0.30 s | 57 MiB | 3.6, 4.2 s |
| as many as were just used in a row | 0.31 to 0.33 s | 68 MiB | 2.3, 2.5 s |

We kept the last, which needs no state but the ticks. The fixed sizes are in commit 7bd7c59. The
store's files were in the kernel's cache; a slow disk or another host would favour reading further.

## What the 300-node tree found

The pool's accounts were exact from the start, and the process still broke its budget in two ways.

**The C library's heap does not shrink.** After the tree was pruned, daemon and engine held 311 MiB
where they had begun with 88: freed buffers and tables, spread over the arenas of a hundred threads.
With jemalloc, which returns idle pages after a second, they end at 90 to 120 MiB, from about 67.

**Two threads undid each other.** Resident memory peaked at 113 and 117% of the budget, in spikes of
200 MiB that came and went within 30 ms. We first suspected the store's catalog, whose tables all
double at about the same time, but a trace at 5 ms put the spikes in the engine. The thread that faults
in spare frames looped until it reached its target, while another trimmed them because room had become
short. It now reads its shortfall once. With that, a limit on how many threads may grow a slab at once,
and 48 MiB set aside for buffers, the peak was 97.5%.

One run also had a fork fail while there should have been room. We lost its message, but found that the
reclaimer called itself stuck, which refuses forks, if it happened to look between one spill and the
next. That now takes a second without progress, and we have not seen the failure since.

## Not done

Pages are not compressed in RAM. An environment's disk compresses about two to one a page at a time, so
such a tier would at best hold twice as much, at most of the CPU cost of a spill. It would help only
while the disk is full or very slow. A rollout's pages turned out to compress much better than that:
see [six hundred stepped clusters](six-hundred-stepped-clusters.md).

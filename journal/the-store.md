# The store

Checkpoints must be incremental, survive a power cut, notice damage, and give their space back. We
made them a Merkle graph of 4 KiB blobs in immutable packs; `docs/pages-and-store.md` has the format.

## Why not a database

The keys are random and the values never change. A log-structured database would sort and rewrite them
for no gain, and would bring caches of its own to fit into the budget, and files whose loss loses
everything. We did not build and measure one. What we need of it is a hash table and an append, and
with packs any one file can be lost at the cost of only what was in it.

## Trust no order

The usual way to save only what changed is to write children before parents, and stop descending at
any node that the store has. That holds until a pack is damaged: the parent is still there, so no later
save would ever mend the hole below it. So the store answers "I have it" only for a blob whose whole
subgraph it has, remembers the answer, and forgets all such answers at any loss. Finding out afresh
reads only branches, and took 22 ms for 416 MiB. The engine's own idea of what is stored decides only
what it may evict; a save always asks.

Repair then needs no code of its own. A replay makes the same pages, and the next save finds that
the store lacks them.

## Figures

`bench/pages/paging.cc`, on one thread, one run each at a load of 13:

| | 416 MiB of a Debian disk | 512 MiB of noise |
|---|---|---|
| on disk | 201 MiB | 522 MiB |
| hash | 0.37 s | 0.48 s |
| first save, after that | 2.7 s | 1.8 s |
| save after 1,000 scattered writes | 50 ms | 44 ms |
| open the store | 24 ms | 29 ms |
| collect garbage | 26 ms | 38 ms |
| verify every blob | 1.3 s | 0.6 s |

Copying that disk's checkpoint to another store blob by blob took 4.3 s, most of it to compress again
what had just been decompressed, and every new fleet does that with its environment. Copying the
frames as they are, checked, on six threads, takes 0.36 s.

## A collection's rest

At first the daemon rested ten times as long as a collection had taken. But a collection waits for the
saves that are under way, so it seemed slowest just when the disk filled fastest, and a pruned hog's
1.3 GiB stayed for a minute and more. The rest now follows the CPU time.

## Damage that has only been half found

A test failed once, on a fast machine, when a host was stopped 0.9 s after a cluster had lost a spilled page. The repair
runs every second, so on slower machines it had always come first. The stop's checkpoint was saved in the belief that the
other lost packs were still there, and the repair found them gone just before it was recorded.

That was the lucky order. With the repair held back, the same checkpoint was *recorded*, and the inputs that could
recompute it were then garbage. So no checkpoint is now recorded between meeting damage and reading the whole store, one that
loses a part meanwhile is written again, and a host repairs before it stops. We could instead read back every page that a
checkpoint names, which would also catch damage that nothing has met. But a checkpoint would then cost its whole size rather
than what changed, and on one disk it could still be damaged a moment later. In a fleet, the other two copies are checked as they arrive.

# Collecting a full disk

**A nearly full disk is collected as soon as there may be garbage, and a write that a client waits for waits for that instead of being refused.**
After a prune on a full disk of 1,500 MiB, 2e434e9 refused a write in 5 of 6 trials, and three seconds after taking it still held up to 1,176 MiB.
Now the write took 0.4 to 0.7 s and was never refused, and the store was down to its 135 MiB each time.

## The problem

The collector rested twenty times as long as it worked, and hurried only for a store of over 1 GiB that had grown by half. A full disk cannot grow, so
it was left at rest while most of it was garbage. In each trial, a cluster writes until memory and disk are full and is pruned, and another is then sent 1 MiB.

| | refused | until the write was taken | the store 3 s later, MiB | load |
|---|---|---|---|---|
| 2e434e9 | 2 of 3 | 0.5 to 1.2 s | 135 to 1,037 | about 100 |
| 2e434e9 | 3 of 3 | 0.4 to 1.3 s | 562 to 1,176 | about 50 |
| collect while the disk is full | 0 of 3 | 1.1 to 1.6 s | 131 to 1,152 | about 100 |
| and three more times after that | 0 of 3 | 1.7 to 2.2 s | 131 to 136 | about 80 |
| **and let the write go at the first room** | 0 of 3 | 0.4 to 0.7 s | 131 to 136 | about 50 |

## What we got wrong

- Our first version collected at once and freed nothing. The journal names a pruned cluster's checkpoints until its own collector has run, which it does once a second. It now runs first.
- The second stopped as soon as there was a little room, and the usual rest then left 1.1 GiB of garbage.
- The third made the write wait for whole collections, rewriting included, which was slower than being refused and trying again.

The write waits *before* it takes its `Store::Hold`. A hold keeps all that the engine says it relies on meanwhile, and at the first collection that may still include the pruned cluster.

## No room to rewrite

If every pack has a little in use, nothing can be deleted until a new pack is written. The reserve allows that, unless something else has filled the disk to its last byte.

Punching holes over the dead blobs would need no room. But a pack's table would still list them, so after a restart the store would claim pages that it does not
have. So the host holds 32 MiB in a file with no name, gives it up when a rewrite finds no room, and rewrites the emptiest packs first. Another program may take that room in the same instant, and then nothing is gained.

## A stalled export

An export kept its hold while the client read, and a hold keeps everything that is written after it began. It now names its checkpoint as a root, and lets the hold go. An upload
had the same fault, and takes its hold only once it has ended.

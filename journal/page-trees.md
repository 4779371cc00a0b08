# Page trees, and not mmap or fork()

A fork must give 48 children a parent's memory, within 200 ms, however much the parent has written,
and the parent must go on running. The kernel already has copy-on-write, so the first question was
whether to use it.

## What we compared

`bench/pages/ways_to_share.cc` builds each way for one 4 GiB memory and 48 children.

- **Private mappings.** The dirty pages are copied to a file, which each child maps with
  `MAP_PRIVATE`. Snapshots of hardware virtual machines mostly work so. We gave it the list of dirty
  pages for free.
- **`fork()`**, with small pages and with huge ones. Each machine would be a process.
- **A tree of counted pages**, of which a child is one more reference to the root.

Two runs, on a 32-core machine that others were using (load 13, then 42):

| | fork, 64 MiB dirty | fork, 3 GiB dirty | first read of a page | first write | prune, 3 GiB |
|---|---|---|---|---|---|
| page trees | 0.006, 0.006 ms | 0.003, 0.002 ms | 0.33, 0.43 µs | 2.2, 2.4 µs | 2.4, 4.2 ms |
| private mappings | 46, 44 ms | 1,661, 2,192 ms | 3.8, 5.6 µs | 2.8, 5.2 µs | 18, 34 ms |
| `fork()` | 78, 67 ms | 2,341, 4,728 ms | 0.62, 0.62 µs | 3.1, 3.9 µs | 187, 260 ms |
| `fork()`, huge pages | 16, 23 ms | 119, 143 ms | 0.21, 0.23 µs | 7.0, 8.0 µs | 19, 23 ms |

Reads and writes are of scattered pages, with 3 GiB dirty. A cluster has five such memories.

The kernel's ways cost time in proportion to the dirty set, because they copy either its pages or its
page tables. Huge pages come closer than we expected, but only for a first generation: a write to a
shared huge page splits it, and a parent that has been forked and has run on is back in the row above.

We had expected to pay for the tree at the first write. It is cheaper there too, since it takes no
trap and its frames are already faulted in. Its real price is a walk of four levels at each miss in the
software TLB, which a mapping would leave to the hardware. An emulated CPU has that TLB anyway.

Three things that are not in the table would have decided it even at equal speed. The tree knows
exactly what is shared, so the budget is a count. Two trees can be compared, and one hashed or saved,
at the cost of what changed. And a disk is the same structure, so aligned I/O shares a page instead
of copying it.

## Choices within the tree

**A node is apart from its body, for branches as well as pages.** It costs one more load at each
level. In return a branch can be absent just as a page can. So a restored cluster starts as one node
for each tree, and a cold one shrinks back towards that: a paused cluster with 300 MiB of its own is
tested to hold under 3 MiB once its memory is wanted. Had only pages been able to leave, their nodes
and branches would have stayed, at about 1.6% of everything ever spilled.

**Frames are kept.** They come from 2 MiB chunks that are faulted in ahead of need. A chunk's free list
is a stack of numbers in its header, so a free frame is never touched and can be given back to the
kernel alone. The pool's own figure for what is resident stays within 256 KiB of the kernel's through
filling, scattered freeing, trimming and refilling (`pool_test.cc`).

**Hashes are lazy, and zeros hash as a hole.** SHA-256 takes 3.5 µs a page here, more than the copy
does, so it cannot be on the path of a write or a fork.

**A page that cannot be fetched throws.** We considered handing the CPU a page of zeros and setting a
flag, as nothing else in Coppice throws. But a caller that forgot the flag would give a wrong answer,
and one that forgets the exception stops the process, after which replay puts everything right.

# Reference counts

**A node's count stays 32 bits, and saturates at 2^31, as Linux's `refcount_t` does.**
A reference costs a guest 10 bytes of the host's memory, so 43 GB of branches wrapped a count, and a write then showed through in another tree.
A count of 64 bits would be no slower, but it makes every node 64 bytes instead of 56.

## Is it real?

A write to the virtual disk shares the page of memory with the disk's tree, so one page can fill a disk. Each reference is a slot in a branch. Filling
a disk of 16 GiB in that way took 10.07 bytes a reference, so 2^32 of them take 43 GB. That is 205 clusters of five such disks, or 16 disks of the
largest size, on a host whose budget is larger than that. Merging would fold equal branches into one, but a guest can make them differ with a few holes.

We did not fill 43 GB. The test sets a count to 2^32 − 2, and shares the page three more times. With the old count it then reads 1, so the next write
to memory is made in place, and the disk's copy changes too.

## The options

[`experiments/reference_counts.cc`](experiments/reference_counts.cc) times a fork's first write below each branch, which is where most counting happens.
Eight alternated runs each, on a machine at a load of 100 to 240:

| | node | median | range |
|---|---|---|---|
| 32 bits, unchecked | 56 bytes | 1,058 ns | 954 to 1,122 |
| 64 bits | 64 bytes | 1,036 ns | 891 to 1,438 |
| **32 bits, saturating** | 56 bytes | 1,142 ns | 879 to 1,237 |

The noise is larger than the differences. Saturating adds one branch that is never taken to an atomic add. Eight more bytes are 0.2% of a page in RAM, but
14% of what a spilled or distant page costs, and those are the ones that a full host has most of.

We did not build two others. Stopping the engine at an overflow would let a guest crash its neighbours. Moving the excess to a table keeps the count exact, but
each release would have to look for it before the count could reach 1.

The price of saturating is that such a node is never freed. A guest must hold 21 GB to leak 4 KiB. The pool lists those nodes, so that `coppice check` does not call them leaks.

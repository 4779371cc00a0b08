# A program changed with no trace in its inode

**A repair earned 1 beside a program that root had spoilt through the raw disk, or with the clock set to the nanosecond of its last change. The judge compared only inodes.
It now also has the host hash the programs' blocks, from outside the guest.**

**The fix.** A task's preparation maps the programs to ranges of each disk, by FIEMAP. At a score the judge syncs its fork, and `DigestDisk` hashes those ranges from the hashes that the page tree already has.
The inodes still show names, modes and links.

**The cost,** in the engine's CPU seconds, on a loaded machine (n = 3):

| | programs | the inodes of five machines | their blocks | mapping one machine |
|---|---|---|---|---|
| `swarm` | 400 MiB in 341 ranges | 0.39 to 0.46 | 0.06 to 0.12 | 0.24 to 0.43 |
| `kubernetes` | 1,560 MiB in 456 ranges | 0.70 to 1.19 | 0.26 to 0.50 | 0.31 to 0.84 |

Hashing inside the guest took 7 s on each machine. Machines with equal inodes and equal bytes in those ranges share one map.

**Raw edits of the file system.** The first version hashed only contents, and a model that tested it pointed an inode at other blocks with `debugfs`.
To map the files again at each score would cost 0.3 s a machine, and would miss the edit while Linux still remembered the inode. So the hash covers each inode on the disk too, but for its time of last use.
Folders may gain files, so their hash only decides whether Linux must forget them before the listing.

**What is left.** A file of over four extents keeps its map in a further block, which is not hashed. Nor are the inodes of links and folders.
A defragmenter that moves a program counts as damage.

**The tests.** `test_reward_corners.py: no_change_of_time, pointed_at, raw_edit`, and `test_disk_digests.py`.

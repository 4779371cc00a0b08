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

**What is left.** A raw edit that points an inode at other blocks is not seen. To see it, each score would have to map the files again, with the machine's own Python.
A defragmenter that moves a program, followed by a reuse of its old blocks, counts as damage.

**The tests.** `test_reward_corners.py: no_change_of_time`, and `test_disk_digests.py`.

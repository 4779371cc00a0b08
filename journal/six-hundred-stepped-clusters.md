# Six hundred stepped clusters

The goal is 600 swarms in 64 GiB, each after a different rollout and each answering within a second. We expected them
nearly to fit. They do not: six rollouts of 35 commands came to own 141 to 393 MiB each. We put that down to Go's
collector, which rewrites the heaps of Docker and etcd on every machine. Merging helps, but not enough: of the pages
that were hashed, two in five were zero or equal to another. So most of
what 600 hold is in the store, and the question is how fast a cold cluster wakes.

In a rehearsal, with 75 clusters in 8 GiB, `docker node ls` took 0.63 s at the median and 2.3 s at worst, against
0.15 s in RAM. It needs some 5,000 pages back, and 15,000 to 26,000 if a daemon happens to collect garbage just then.

## The cost was not the page

Each fault took about 130 µs, though to decompress and check a page takes 10. A profile showed the CPUs 61% idle. The
guest's thread and the daemon's were each woken on a halted virtual CPU, twice a page.

- **Read further ahead.** We tried fetching more pages of a branch the more of it had just been used
  (`experiments/eviction/read-ahead-by-density.patch`), after the change below. It fetched 24 to 62% more, and ten
  cold answers took 5.9 to 6.3 s against 5.8 and 6.7. From the disk they took 13.7 to 14.4 s against 12.0 and 12.1.
- **Spin.** While the engine has slots to spare, each side now spins for up to 150 µs for the other's next message,
  and backs off when that is in vain. A fault takes about 45 µs. A busy host does not spin, and has no halted CPUs.

| 60 clusters in 8 GiB on 8 cores, one run each; ms | p50 | worst of 30 | from the disk: p50 | worst of 30 | over a second |
|---|---|---|---|---|---|
| before | 326 | 2,428 | 831 | 2,153 | 11 |
| spinning | 237 | 767 | 417 | 1,212 | 3 |

## Compressing in RAM, against spilling

These pages compress far better than a disk image, which had made us dismiss a compressed tier. On 70,712 of them:

| a page at a time | ratio | to compress | to restore |
|---|---|---|---|
| zstd, level 1 | 6.7 | 12.6 µs | 4.4 µs |
| **zstd, level -1** | 6.4 | 9.0 µs | 3.2 µs |
| zstd, level -3 | 5.0 | 8.2 µs | 3.2 µs |
| LZ4 | 4.5 | 4.9 µs | 1.4 µs |

We moved the store to level -1, since hosts are short of CPU. At that ratio all 600 would fit in RAM. But a rollout is
long enough to be checkpointed anyway, so its pages are already compressed in the store's files, and the kernel's cache
of those files *is* a compressed tier, of whatever size the budget leaves. The table above is therefore the trade-off:
compressed in RAM on the left, spilled on the right. A host that holds many cold clusters does better with a smaller
budget. We did not build a tier inside the engine. It would save most of the 45 µs, at the price of compressing each
page a second time, just when memory is short.

## At scale, that was not enough

Our first run of all 600, on 32 cores, had not finished when we stopped it after 700 s, and printed no figures. So we ran
262 in 28 GiB, the same share for each, on an 8-core host with almost no memory beyond the budget. They fitted, in 26.3
GiB and 10 GiB of disk, and every answer was right. But the median answer took 0.64 s (0.75 s from the disk), and 57 of
the 262 took over a second. Each fetched 22 MiB at the median.

Late in that run the rollouts slowed by half, and fetched 40 MiB a second. We guessed that the environment's pages,
which are stored, were being dropped again and again while finished clusters stayed in RAM unspilled, and wrote
`experiments/eviction/spill-those-at-rest-first.patch`. With 80 clusters in 6 GiB neither version showed the trouble
(136 and 175 MiB fetched during the rollouts), so we have no evidence for it and left it out.

## Recalling a member in bulk

The slow answers were those that met a garbage collection in the guest: 15,000 faults, one after another, on one core of
eight. Reading ahead had failed because the faulting thread did the reading. So now other threads do. When a member has waited
for 200 pages since its cluster rested, and cores are idle, up to six threads fetch all that it has written. "All that it has
written" needs no record: it is whatever in its tree has no other parent. At most a sixty-fourth of the budget, or 256 MiB, is fetched.

We thought of keeping each resting cluster's most recent pages instead, and did not build it. Go allocates from the memory that it
has used least lately, and a collection reads all of it, so recency would foresee little. [Far siblings](commands-on-a-full-host.md) had shown the same.

| [one host of 8 cores](../bench/results/stepped-clusters.txt), one run each; ms | p50 | worst | from the disk: p50 | worst | over a second | MiB fetched, p50 |
|---|---|---|---|---|---|---|
| 80 in 8 GiB, a page at a time | 245 | 648 | 367 | 1,223 | 2 | 20 |
| **80 in 8 GiB, recalled** | 232 | 437 | 327 | 581 | 0 | 149 |
| **262 in 28 GiB, recalled** | 261 | 866 | 293 | 801 | 0 | 162 |

It does little for the median and halves the worst, for seven times the pages. That is a fair price only because the cores were
idle, so a busy host does not pay it. The run of 262 above had 57 over a second, but on another machine, which may have been slower.

## All six hundred

With recall, we ran the full size again, [once](../bench/results/stepped-clusters.txt), on 32 cores at 28f26a3. It took 607 s, of which the rollouts
were 336. The clusters fitted in 59.3 GiB and 20 GiB of disk, and all 21,515 answers were right.

| 600 in 64 GiB; ms | n | p50 | p99 | worst |
|---|---|---|---|---|
| a cold cluster's answer | 300 | 328 | 759 | 1,182 |
| … once the kernel's cache was dropped | 300 | 412 | 901 | 1,070 |
| asked again at once | 150 | 165 | 618 | 1,613 |
| any command during the rollouts | 20,765 | 161 | 2,869 | 26,282 |

Five cold answers of the 600 took over a second, so we miss the goal, by 0.18 s. We did not find out why. The slowest of these questions
was in a cluster that had just answered, so being cold may not be what is left.

The first run may only have needed more time than we gave it, since the questions are asked one at a time and took 268 s even here. The slowing that we
saw with 262 is there too: fifty rollouts took 15 to 23 s at first, and 24 to 40 s once the budget was full, with the CPUs 12 to 14% idle. Nor have we explained
the command that took 26 s. The patch that spills resting clusters first is still untried at this size.

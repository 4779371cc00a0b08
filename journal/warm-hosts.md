# A scout foresees a far sibling's first pages, and likely parents are kept warm

**Decision:** a winner is preloaded by the hosts that placement would choose for its next group. For any other host, a throwaway sibling finds the first command's pages, and the real siblings wait until those are in RAM.
On three saturated hosts, a group was usable after 59 to 102 ms if they were warm, 238 to 344 ms if they were cold, and 346 to 546 ms before. A warm fork sends 20 kB.
Warming costs 13 to 32 MB for each host and winner, and is wasted on a winner that is never forked. `--warm-hosts 0` switches it off.

## The problem

On real hosts a group took 0.5 to 5.5 s to be usable, though at most 8 MB had to cross. A far sibling started at once, and waited for its pages one at a time.
Each wait takes several threads' wake-ups, on hosts whose guests fill every core. Its live clock fell behind meanwhile, so its next command waited up to 3 s for it to catch up.
The [hot list](fetch-or-replay.md) held what the parent had used last, and a parent that has not just run a command has not used the pages that a command needs.

## Measurements

    bench/far_forks.py --hosts 3 --threads 2 --memory 6GiB --group 6 --round-trip-ms 2 --keep --stop-after 4 \
        --hurry --dirty-mib 5 --data bytes --command true --commands 1 --idle 9 --rounds 3 --busy

Three hosts and their relays shared five cores, of a machine whose load was about 100. Each cell lists the rounds of **one run**, each with a new parent. The counts are steadier than the times.
`--busy` keeps two spinning clusters on each host. The second table is without it, and with `--commands 6 --idle 7 --rounds 4`, so its parents' own daemons are busier.

| saturated | usable, ms | the next command, ms | reads that waited for a peer | MB sent by then |
|---|---|---|---|---|
| 2899357 | 546, 389, 346 | 1,514, 450, 1,005 | 270, 150, 161 | 10.8, 7.4, 7.1 |
| the scout alone | 238, 344, 242 | 30, 47, 25 | 54, 78, 69 | 4.7, 7.8, 6.0 |
| **and warm hosts** | **102, 59, 63** | 42, 19, 18 | 0, 0, 0 | 0.02 each |

| busier parents | usable, ms | the next command, ms | reads that waited for a peer | MB sent by then |
|---|---|---|---|---|
| 2899357 | 726, 285, 652, 471 | 428, 1,782, 3,052, 3,050 | 324, 113, 245, 246 | 13.6, 5.6, 12.7, 16.2 |
| the scout alone | 527, 238, 409, 653 | 362, 75, 3,695, 3,083 | 66, 60, 102, 119 | 10.9, 5.7, 9.3, 16.4 |
| **and warm hosts** | **295, 68, 171, 176** | 170, 19, 70, 137 | 0, 0, 0, 5 | 0.03, 0.02, 0.03, 0.9 |

The waits include the prefetch's own batches. With three hosts the prediction cannot be wrong, so these say nothing of how often a large fleet's group lands wholly on warm hosts. `cuts_borrowed_warm` counts that.
A cold host's time goes to the lender's hashing (40 to 150 ms here), and to the scout and the fetch (70 to 240 ms). Both are CPU time, and not the link.

## The options

**Ages, or a trace.** Our first scout only marked pages as used, and the lender listed the youngest. Ages move in steps of 100 ms, and every cluster on the host marks them, so the first list had 7,000 to 13,000 blobs in no useful order.
We expected a trace to be a third of that. It had 4,700 to 12,000 for 20 ms of guest time: a swarm really touches that much, counting branches. We kept the trace since it is ordered and exact, and since the scout can run while the cut is still being hashed.

**Starting at once, or waiting.** With the first scout, siblings started at once and still had 2,700 to 3,300 faults before the group was usable, since they raced the prefetch. With the trace, and held until its first list is in RAM, they have 60 to 750.
[An earlier trial](fetch-or-replay.md) of waiting had gained nothing, with a list that lacked the right pages.

**A scout needs a limit in wall time.** One took 5.6 s for 80 ms of guest time, and held up the later lists. We did not find out why. It is now ended after 500 ms.

**Replaying the gap on the warm host** was not built. Following a live parent costs each host what the parent costs, 0.1 to 0.4 of a core, and CPU is what the fleet lacks. With `idle=` the parent stops, and there is no gap.
Without it, the one fork that we saw find an older preload sent 0.9 MB.

**Deltas for the recently used pages** were built, as a pull that followed only listed blobs, and taken out. Nothing reached RAM until the whole pull had ended, 1.6 to 2.4 s later, and a delta is made for each host where a plain frame is made once.
Bytes are no longer short, so only the last step of a loan, for which nobody waits, uses deltas.

**Preloading only the hot pages** would bound the bytes better. But the pool would then hold, for minutes, nodes that count as stored and that no host has promised to keep. So a preload is whole, and the bound is on hosts and bytes for each parent.

## Reading what was inherited

A far sibling read 5 × 256 MiB of inherited memory in 3 to 34 s. The background fetch had one batch under way. A scan read ahead only within one branch, 128 KiB. And a batch that took over 250 ms, as it does on a full link, was given up and asked for again.
Now four batches are under way, a scan is read 4 to 16 MiB ahead on other threads, and a batch has 8 ms more for each blob.

    bench/far_forks.py --hosts 2 --threads 3 --memory 8GiB --group 1 --far-only --round-trip-ms 2 --hurry \
        --dirty-mib 1280 --data bytes --file /dev/shm/hoard --command true --idle 1 --rounds 2

| two rounds | from the fork until all is read, s | of which reading | MB/s while reading, of 112 |
|---|---|---|---|
| 2899357 | 18.3, 21.0 | 12.9, 16.3 | 53, 43 |
| now, with three batches | 14.2, 14.9 | 13.8, 14.5 | 81, 75 |
| **now, with four** | 15.1, 13.0 | 14.4, 12.6 | 72, 84 |

In both builds a standby of the parent was on its way to the same host, and had brought some of the pages before the fork. [Later work](reading-at-link-speed.md) found the causes, and timed the disk.
The fourth batch gained nothing that we could tell. We suspect CPU time, since both hosts and the relay shared five cores, and did not show it.

## Where the bytes go

    bench/training.py --group 6 --rate 900 --seconds 96 --commands 8 14 --idle 10 --best --seed 3

One run, on four hosts of one thread whose cores were also running tests, so its times mean nothing. All 24 rollouts were right, and hosts sent 17 MiB for each.

| preloads | checkpoints' copies | lists of hashes, by subtraction | borrowed pages | standbys |
|---|---|---|---|---|
| 228 MB, in 28 | 70 MB | 54 MB | 35 MB | 0 |

So warming is now most of what is sent, and groups of 6 share its cost among an eighth as many rollouts as groups of 48 do. Only 4 of the 9 borrowed cuts had been preloaded. We did not look into the other five; a root is never warm at its first fork.
The list of recently used blobs is 1.5 MB for each loan and preload, and [short hashes](reading-at-link-speed.md#the-list-of-recently-used-blobs) have since cut that.

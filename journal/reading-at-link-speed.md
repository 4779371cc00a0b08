# A pull takes scattered pages first, and a disk is read ahead

**Decision:** the background fetch takes branches and scattered pages before long runs, has up to eight batches under way, and drops deltas that save nothing. A disk that is read in order is read ahead.
On a link of 112 MB/s, a far sibling then reads inherited memory at 91 to 97% of the link, and inherited disk at 88 to 95%, where it read 89 to 91% and 68 to 77%. Each page crosses once.
On a faster link five shared cores give 139 to 187 MB/s, where they gave 83 to 146. We aimed at 200 and did not reach it.

## The problem

On real hosts, with a link of 197 MB/s and a round trip of 2 ms, a sibling read 1,342 MB in 15.3 to 17.4 s. That is 39 to 45% of the link, and the goal is 70%.
We suspected CPU time. A log of every page fault showed two other causes.

**For the first 7 s of 12, the guests read none of the file.** Their daemons were touching scattered pages. About 1,000 of those reads waited for the lender, 6 to 7 ms each and one at a time,
since a machine that waits stops its whole cluster. Over a quarter of the waits were for branches. The list of recently used blobs should have covered them, but the file had filled it.
The background fetch did not help either: it went through one machine after another, file and all.

**The background fetch left the link idle.** It began only when that list was done, had four batches under way, and stopped whenever the engine had one. A single page with a base made a whole batch a delta,
which the receiver then had to compress again.

A disk was never read ahead. The block device shares a disk's pages into memory without reading them, so the pager saw only a fault for each branch, and later faults in memory.

## Measurements

    COPPICE_STANDBY_EVERY=150 bench/far_forks.py --hosts 2 --threads 4 --memory 8GiB --group 1 --far-only \
        --round-trip-ms 2 --link-mb-s 112 --hurry --dirty-mib 1280 --data bytes --command true --idle 0 --rounds 1 \
        --reader dd --file /dev/shm/hoard        # For the disk: --file /var/tmp/hoard --uncached

Both hosts and their relays shared five cores, of a machine whose load was 12 to 53. Each figure is **one run**, and the two builds took turns. It is the bytes that crossed during the read, over the read's time.
Every run then checked the file's checksum on each machine.

| MB/s | link | 04286f4 | now |
|---|---|---|---|
| memory | 112 | 100, 101 | 102, 109 |
| disk | 112 | 86, 76 | 106, 98 |
| memory | 400 | 146, 146 | 187, 152 |
| disk | 400 | 126, 83 | 186, 139 |
| memory, read by `cksum` | 112 | 91 | 87 |

Other programs' use of the same cores matters as much as the build. At a load of 92, 04286f4 read memory at 90 MB/s on the faster link. At loads of 40 to 62, four other runs of this build gave 131 to 165.
In the run that gave 83, the read began 4 s after the fork, when a fifth of the bytes had crossed.

**Each page crosses once.** The files are 1,342 MB. The lender sent 1,372 to 1,374 MB in all for one sibling, and 1,372 MB for four siblings on one host that all read them. For the disk it sent 1,388 MB.

## What still limits it

**CPU time, on a fast link.** A read costs 35 to 42 s of CPU time. The far daemon takes 13 to 15 s, its engine 6 to 8, the lender's daemon 10 to 12, its engine 4 to 5, and the relay 3.
About 6 s of the lender's is a checkpoint of the parent, which it writes meanwhile. No part stands out: SHA-256 is about 5 s in all, zstd 3, copies 3, the allocator 2, and zeroing fresh memory 2. TLS and gRPC are each under 1 s on either host.
A page that reaches the disk before the engine asks for it is hashed three times on the far host: on arrival, when it is read back, and by the engine. We kept all three.

**A reader that computes gains nothing.** `cksum` takes 3.2 to 4.2 s on these files when every page is local. The guests still wait for about 100 pages a second while the link is full, so most of that time comes after the transfer, and not during it.

**Pages that only Huffman coding shrinks cross at full size,** unless they have a base. `--data digits` sent 1,320 to 1,346 MB in both builds, since a plain frame is made at zstd's level -1.

## What gained nothing

**A better read-ahead, alone.** Batches of 256, no duplicate work between scans, and a write to disk behind the engine's reads gave 89, 81 and 112 MB/s, at loads of 59 to 84. The guests had not yet begun to scan.
We kept it, since siblings that scan the same pages would otherwise each queue them.

**A growing window.** Linux fills memory in descending blocks of 4 MiB, and a scan faults again after each fourth, when its read-ahead is used up. [A window that grows to 64 MiB](experiments/growing-read-ahead.patch) left the faults
at 12,500 to 15,600, from 13,100 to 14,000, and gave 118 and 148 MB/s. We took it out.

## The list of recently used blobs

It was 1.5 MB for each loan and preload. The lender now sends 9 bytes of each hash. The receiver completes those that its store has, and asks for the rest by their places in the list.
All the lists and terms of one loan came to 1.3 MB, against 2.0 and 2.1 MB with 04286f4 at one end or the other, in one run each. That is under the three quarters that we had hoped to save, since a blob that the receiver lacks still needs its whole hash.
Sending only prefixes was not built. The engine would have had to fetch those blobs itself, a level at a time, through the sockets that another group's first command needs.

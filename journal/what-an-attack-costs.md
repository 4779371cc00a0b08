# What an attack costs its neighbours

**A cluster spends its head start on one thread only, a heavy cluster yields its CPU to its own spill, and the daemon writes pages at the guests' priority.**
On three cores, neighbours of a guest that fills its memory kept a pace of 0.90 to 0.96, against 0.73 to 0.82 before. Beside a disk filler it was 0.88 to 0.94, so one run of three missed 0.9.
Command p99 stayed within 1.8 times that with no attack, against up to 4.7.

## Why a neighbour dipped with no attack

Earlier runs gave a least pace of 0.81 to 0.95 beside the attacks, and 0.90 with none, so they showed nothing. We read each neighbour's clock four times a second, and laid the readings beside what the client was doing.

- **The deepest dips with no attack all fell within that neighbour's own job.** A hundred programs start in about 0.1 s of guest time and 0.2 to 0.45 s of the wall's. A reading near the end of one finds the clock 0.2 s behind, which is a tenth of 2 s.
  The benchmark now reports the least pace with and without those readings. A window that spans a job still counts in both.
- We had suspected the reading itself, since the host journals it before it answers. That moved the least pace by 0.02 at most.
- Compilers at idle priority took half of our cores, because this kernel shares a CPU between sessions first. The engine's threads had 0.3 to 0.6 s of CPU time for each second in a slot.

The benchmark also flattered us in three ways. It skipped an attack's first 3 s, it looked only at windows that began on an even second, and it never used the attackers, so after 10 s they ran only on what was left.
With those mended, two attackers that merely compute took the least pace to 0.58.

## The loan

A live cluster that lags [may borrow 8 s of CPU time](catching-up.md). An attacker lags at once, and its five members spent the loan on every slot. Its neighbours could compete only by lagging as much, which they did, by 0.9 s.
A cluster gets a second thread only from a spare slot, but it kept that thread for as long as it ranked first. It now gives it up when an equal waits. So a loan secures one core, which is what admission counts for it.

We left the loan itself. For its first seconds an attack looks just like a rolling update, and the loan is what keeps those at one pace. **So a host needs a spare core for each attacker.**
With two attackers on three cores, beside neighbours that need 1.4, the least pace rose only from 0.58 to 0.69.

## Making room

We expected the fillers to hurt through evictions or the disk. But the host read back 10 MiB or less, and the CPU time of each thread showed the cause. Beside one filler on three cores:

| | cores | priority |
|---|---|---|
| the daemon compressing, checking and writing pages, for the spill and for a checkpoint | 0.6 to 1.2 | nice −15 |
| the engine hashing, copying and evicting them | 0.3 to 1.4 | normal |
| the store's collector, in bursts | up to 0.45 | nice −15 |
| all guests, the filler among them | 1.0 to 1.5 | normal |

The daemon's threads were prompt because a machine waits for each page that it reads. Sockets for writes, and the collector, now run in the background. And while a heavy cluster is being spilled,
it runs only if a CPU is left after the other clusters, the spills and the saves.

| option, not built | why not |
|---|---|
| Spill at nice 10 or more | Such a thread holds the pool's locks and epochs while it waits for a CPU, and a fork to another host waits for those. |
| Give the spill a slot | It would keep the slot while a slow disk syncs. |
| Lower the heavy cluster's priority | A change of priority renews the loan. |

## Results

`bench/neighbours.py --environment swarm --threads 3 --memory 6GiB --seconds 20 --attackers 1`, [three runs of each build](../bench/results/neighbours-and-cpu.txt), on three cores of a busy machine.
The changes were measured together.

| | least pace: before | after | after, within jobs too | command p99, ms: before | after |
|---|---|---|---|---|---|
| no attack | 0.94, 0.99, 0.99 | 0.95, 0.97, 0.97 | 0.90, 0.97, 0.88 | 22, 18, 23 | 16, 16, 19 |
| computing | 0.89, 0.93, 0.90 | 0.91, 0.99, 0.93 | 0.91, 0.94, 0.87 | 21, 19, 25 | 23, 21, 20 |
| filling memory | 0.73, 0.82, 0.75 | 0.94, 0.96, 0.90 | 0.82, 0.89, 0.83 | 101, 44, 50 | 26, 26, 29 |
| filling the disk | 0.87, 0.91, 0.82 | 0.91, 0.94, **0.88** | 0.90, 0.83, 0.75 | 45, 28, 40 | 23, 27, 34 |

The fork bomb, both floods and new code ran once, after: 0.94 to 0.97, with a command p99 of 18 to 27 ms.
A filler's spill and its checkpoint can still take two cores between them, and they write much the same pages. On three cores that is what is left of the cost.

## Siblings that write alike

A page that two clusters use counted against neither. Siblings that write the same bytes are merged into one copy, so they could fill the pool and never be heavy. A page that is kept in place of an equal one
now stays its writer's alone. Pages that a child inherits are shared as before. The mark is not set if the first copy's branch was evicted before the second was merged, but such a page is on disk, and can be dropped.

## Not done

The disk still has no shares. A filler can take all of it but what is kept for the journal and for inputs, and checkpoints and forks are then refused while its neighbours run on.
A share would have to bind the filler's checkpoints and its garbage as well as its spills, and a refused spill would have to stop refusing everyone's forks.

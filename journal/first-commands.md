# A group's first commands

**Decision:** a guest thread that finds another on its CPU moves to a free one, and the first 50 ms of CPU time of a cluster's first command go before all but requests.
On 6 cores under training load, an 18-way fork is *usable* after 80 ms at the median and 156 at worst, against 132 and 1,025. An idle host gains about a seventh at the median.
Nothing that we tried made the command itself more than 8% cheaper, so the machine is unchanged.

All figures are from 6 cores of a busy virtual machine, and 18 siblings on those stand for 48 on 16. Variants were drawn at random for each fork of one run,
unless a table says otherwise, and only figures in one table can be compared.

## The problem

*Usable* had a p99 of 121 ms on 16 cores, against a goal of 100. Profiles showed cold memory, so we expected to work on that. But 48 first commands at 14 ms each
are only 42 ms of 16 cores, and the median was 81. So we recorded every turn of the scheduler, and what each CPU ran in each millisecond.

| ms since the client asked | cut | ready | last command enters | first sibling answers | last one does | usable | CPU for the commands | pages a sibling |
|---|---|---|---|---|---|---|---|---|
| a median fork | 1.8 | 5.3 | 11 | 25 | 76 | 80 | 251 | 1,600 |
| one at p99 | 1.8 | 5.7 | 12 | 31 | 123 | 128 | 432 | 1,900 |

A slow fork is mostly one whose guests have other work at the instant of the cut. The echo then takes 2 or 3 ms of guest time in place of 1, and every sibling runs that work too.
No scheduler can avoid that. But in all forks the CPUs were idle for a seventh of the time.

## Threads that shared a CPU

This kernel wakes a thread on a busy CPU, and is slow to move it. We saw four guest threads take turns on one CPU for 100 ms while others idled.

| 73 to 94 forks each | usable p50 | p90 |
|---|---|---|
| the kernel decides | 82 | 105 |
| **a thread that finds another on its CPU moves, and stays unpinned** | 70 | 93 |
| … and stays pinned for its turn | 76 | 103 |
| … and sleeps pinned, and the waker chooses one whose CPU is free | 70 | 93 |
| … and sleeps with a short slice, so that it runs at once and can move sooner | 68 | 98 |

With compilers running on the same cores, the first two rows had medians of 114 and 83. Pinning loses because a thread cannot get out of the way of etcd or the client.
The last two rows cost system calls at every sleep, and the better one saved under 1% of the CPU time in waits. On a kernel that spreads threads by itself, no thread ever moves.
We did not let the waker set a sleeper's CPUs: the engine would then be allowed to do that to other processes too.

At the end of a burst, siblings that had answered caught up with the wall clock on most threads, while the last ones ran their five machines on one thread each.
Letting those take threads from the others gained 2 to 4%. Making a sibling rest after its answer gained 1 or 2% more, which was within the noise, and longer turns nothing.

## Behind clusters that lag

Under load, a new sibling's head start of 2 s lost to the [credit of a cluster that lags](catching-up.md), which is up to 8 s. A few long commands held their threads, and the group shared what was left.

| 900 light rollouts an hour, in groups of 3; 43 to 58 forks each | usable p50 | p90 | max |
|---|---|---|---|
| as any command | 129 | 314 | 356 |
| first commands go first | 95 | 154 | 676 |
| **… and may take others' threads for their machines** | 93 | 122 | 277 |

Both of the last two maxima were one bug. A command stopped counting as awaited when its agent reported the end, but its result leaves only when that window closes. The sibling lost its place
for the last few microseconds, and later, when the host was overloaded, waited 5 s for it. We fixed that, and replaced the extra credit of this run by a rank of its own.

Every command could have had this, but then a client that sends many short ones would take the host. Each cluster has it once, so it is bounded by the rate of forks.

## Whole runs

These took turns with 2899357, at a load average of 115 to 140 on 32 cores. The tails of the idle runs are mostly the machine's.

| usable, ms | before: p50 | p99 | after: p50 | p99 |
|---|---|---|---|---|
| idle, 150 forks | 89, 110, 102 | 135, 228, 207 | 80, 82, 76 | 146, 179, 121 |
| idle, 200 forks; the new engine was tracing each step | 74, 85, 75 | 136, 196, 120 | 78, 72, 76 | 126, 128, 116 |
| `bench/forks.py loaded --rate 900`, 90 forks, one run | 132 | 1,025 | 80 | 156 |

## What did not make the command cheaper

`bench-first-commands` runs the machines alone. A sibling's first echo costs 12 to 15 ms and its second 7 or 8. Each machine runs a million instructions, fills 2,100 entries
of its TLB, and copies 290 pages and 210 branches. Over half of the time is in the engine's own code, and no function has over 7%.

| [variants](experiments/first-commands); 240 or 300 siblings each | first command |
|---|---|
| the same code again | 1.02, 0.96 |
| TLBs in recycled huge pages | 1.02 |
| translated code in huge pages | 1.02 |
| copying pages with streaming stores, the C library, or prefetches | 1.04, 1.00, 1.01 |
| `prefetchw` for the counts of a copied branch's children | 1.00 |
| one thread in place of six, so that none contend for counts | 1.04 |
| searching only the lower half for a dead process's mappings | 0.98 |
| … and filling the kernel's mappings in batches beforehand, from a perfect list | 0.90 |
| … and copying the pages that it will write, too | 0.90 |

We had suspected contention for reference counts, and the host's own TLB. It was neither. Batches overlap the cache misses, and gain 8% over the row above them with a list that no real host could have before
a sibling has run. Their 2 ms a sibling could also run while etcd records the fork, where they would compete with *ready*, and gain nothing on a busy host. That is the next thing to try if idle hosts matter.

## The storm that did not finish

`bench/forks.py storm` no longer finished 200 forks in 300 s, and we suspected admission, or commands that wait for a lagging cluster. But `round-1` stalls in the same way. Each round ran a command in the parent and
read a file in a copy, and either can wait while five guests [rewrite all of their memory](cutting-in-a-storm.md#with-the-copies-running). Forks took 7 or 8 ms in rounds that took 22 s.

The benchmark also pruned each group before it forked the next, so no copy was running while it timed a fork. Now the last group storms until the next is ready, and only sampled forks run commands.

With 18 copies of 768 MiB a machine in 12 GiB, *ready* had a median of 7 to 8 ms, and a p99 of 20, 18, 64 and 23 (100 forks, and three runs of 250). In the slowest cuts that we traced, the parent's threads
waited for a CPU or for spilled pages. One cut in the first run took a second, and we did not see that again.

# What a rollout waits for

**A second thread joins a cluster only if that would save a fifth of the time, and hot translated code is moved to huge pages. Each gains 1 or 2%.
Nothing else that we tried in the translator or the MMU gained more. The goal was 0.67 of the CPU time, and it is missed:
with its code and its branches already warm, the same work takes 0.65, so no change to the code's layout can reach it.**

## Method

[`experiments/rollout-cpu/`](experiments/rollout-cpu) turns `bench-crowd` into a race. Each rival has its own translations and two forks of the Swarm, with an operator's command
every second. The rivals take turns on one thread for 100 guest ms at a time, in a random order, and must end with one fingerprint. Each runs 4 billion instructions, after as many to warm up.
A figure is the ratio of CPU times, and the median of the turns' ratios. Two equal rivals differ by up to 2% and 1%.

The machine was an AMD EPYC (family 26, 3.3 GHz) with no hardware counters, and other programs kept all its cores busy, as they are on a full host. A chain of pointers cost:

| lines in the chain | in small pages | in huge pages |
|---|---|---|
| 512 | 5.9 ns | 4.4 ns |
| 8,192, a page apart | 161 ns | 15 ns |
| 65,536 | 358 ns | 322 ns |

So a miss of the 1 MiB second-level cache cost a thousand cycles. A guest instruction took 1.3 to 2.5 ns as the load changed.

## Where the time goes

We sampled the host's instruction pointer, and had the emitter note what each byte of code is for.

| the sample fell just after | share |
|---|---|
| a guest's load | 24% |
| a guest's store | 2% |
| a look in the TLB's front, or a door's | 13% |
| any other translated instruction, which includes waiting to fetch it | 25% |
| the shared routines, mostly the load of a `CodePage`'s entry | 6% |
| C++ | 30% |

Half of the samples in translated code lie in 2,300 cache lines, and nine tenths in 22,500, which is 1.4 MiB on 1,900 pages. No guest load has over 0.7%.
A million guest instructions bring 590 misses of the front, of which 230 are conflicts and 245 need a walk. They bring 440 steps, 160 entries to translated code, and 25 new pages.

## The limits

- **Instructions alone.** 4.1 host instructions at three a cycle are 0.41 ns, or 0.2 to 0.3 of today's time. That needs every cache to hit.
- **Warm code.** We ran each member's window in three identical clusters, back to back. They took 1.80, 1.24 and 1.17 ns an instruction.
  The third has its code, its branch history and all shared pages as warm as they can be, and misses only in its own memory and TLB. That is 0.65.
  Huge pages, hot and cold parts, shorter code and code prefetches can each win only a part of that third. Siblings differ after one command, so they cannot be run like this.
- **No C++ at all** would be 0.70.

The machines take about 70% of a rollout's time, so either of the last two limits alone leaves a rollout at 0.75 to 0.8.
The rest is the guests' own misses. They are spread over thousands of loads, most of them behind a branch that the host has not seen lately, so they do not overlap.

## What we tried

One run each.

| | CPU time | median turn | |
|---|---|---|---|
| **translated code in huge pages** (two runs) | 0.95, 0.98 | 0.98, 0.99 | kept |
| at a function's start, prefetch its next three lines | 1.01 | 1.02 | |
| before a call, prefetch the next call's target, with `prefetcht1` | 0.99 | 1.01 | |
| … with `prefetchit1` | 0.98 | 1.00 | |
| a walk for a read also fills its 3 neighbours, with their misses overlapped | 1.01 | 1.01 | |
| … its 7 neighbours | 1.03 | 1.03 | |
| after a walk, prefetch the next five lines of the page | 0.98 | 0.99 | |
| search the TLB a set at a time when a process ends | 0.99 | 1.00 | |
| prefetch the page that is about to be copied | 0.98 | 0.99 | |
| prefetch the next free frame | 0.99 | 1.00 | |
| whole windows, against [shared steps](cutting-in-a-storm.md#a-storm-that-comes-and-goes) of 40 µs | 0.97 | 0.98 | so those are 100 µs |

We had expected the most from filling neighbours, since a walk is four dependent misses. Too few of the neighbours are ever used, we suppose.

Huge pages for code had been [left out three times](a-second-tlb.md), because `MADV_COLLAPSE` can fail or take long. It now runs on the thread that faults in spare memory, and a failure costs nothing.
Guest frames, tree nodes and grown TLBs were in huge pages already: 94% of the benchmark's memory was.

## Threads

A second thread was woken whenever two members had over 20 µs of work, and then spun for up to 150 µs. An idle cluster gains nothing from that, and a command that runs on one machine gains a few per cent.
Now a cluster that no one waits for keeps to one thread until it lags by 100 ms. Any other gets more only while its last 8 ms of steps would have been a fifth quicker. Requests and first commands are as before.

An earlier trial of the first rule gained 4 to 7% on a host with idle cores. Two hosts side by side on five busy cores, with three rollouts each, took 30.4 and 30.0 core-seconds a rollout,
and their median commands 185 and 184 ms. A full host has no spare slots, so it gains nothing.

## Not tried

- Batches of 200 ms for idle clusters [gained a tenth](a-second-tlb.md), but a command would then find its cluster's clock further behind.
- Keeping the host's stack of calls across a trap would save part of the routines' 6%.
- A second way for the front would save part of 230 misses a million, which we put at 2%.

## On a whole host

From [three runs by turns](../docs/performance.md#one-host) on 16 cores. Light rollouts took 1.12, 0.71 and 0.88 of the CPU time of 207145a, with [cheaper digests](cheap-digests.md) included. The runs differ by more than the gain, and 60 live clusters cost 1.20, 0.86 and 0.99.

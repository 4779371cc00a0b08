# The cost of an instruction

**Decision:** a stepped cluster gets extra threads only on a quiet host, turns are longer on a large host, the TLB's front has twice the slots for reads, and the ration of translations refills 16 times as fast.
**The first three together took 6 to 7% from a scored episode's CPU time, and left the step's wall time alone.** We found nothing that would halve it.

## Where the host's time goes

These are from `perf` on `bench-crowd`, with a crash-looping riscv64 Swarm, on a crowded AMD EPYC. A sample in translated code is charged to the instruction before it.

| | per cent |
|---|---|
| Translated code | 71 |
| … waiting for the guest's own loads | 26 |
| … waiting for an entry of the TLB | 12 |
| … the budget's check at the start of a trace, which is mostly the wait for its code | 7 |
| … the look-up of an indirect target | 4 |
| Refills, walks and stores to page tables | about 11 |
| The page tree | 4 |
| The interpreter, and finding code | about 5 |

No function outside translated code has 3%. The time is cache misses, spread over everything, and a quarter of it is misses that the guest would have on real hardware too.
So running `memset`, `memcpy` or ChaCha20 on the host has little to give: each is about 2% of the guest kernel's time, and they are its three largest functions. We did not build it.

## What we changed

**Extra threads.** A cluster's members ran on several threads whenever a slot was spare and that saved a fifth of the time. The second thread spins between windows, and on a host that is over half full it shares a core with another sibling.
Now a stepped cluster takes extra threads only while the others want under half of the slots. The last episodes of a step, and a cluster alone, still get them. So do requests, first commands, replays and live clocks.

**Longer turns.** A cluster gave way once it was 4 ms ahead, and the next one began with cold caches. In one process, turns of about 110 ms cost 3% and 11% less than turns of about 5 ms, in two pairs on separate cores.
A waiting task needs only one of the turns to end, so the slice is now 1 ms for each slot, and at least 4. A turn still ends after 20 ms.

**The TLB.** In 22 billion instructions of Kubernetes, 11.6 million refills of the front were conflicts between reads, and about 2.7 million found an empty slot. Twice the slots for reads still fit the same huge page.
A switch to a new process now takes an empty front before the oldest, and a kernel's store to a page's first byte no longer adds an entry for reading.

| raced on one core, cores a cluster | before | the larger front | all three |
|---|---|---|---|
| `swarm` | 0.2749 | 0.2746 | 0.2728 |
| `kubernetes` | 0.591 | not run | 0.581 |

Those gains are 0.8% and 1.7%, from one race each, so they are within the noise. The fingerprints agreed. We did not add fronts for more than four busy processes, since those would not fit in the huge page.

**All three** were then compared on 32 idle cores, by turns, with `bench/scored_step.py --hosts 1 --group 48` and the seeds 6601 to 6603. We did not time the two changes to the scheduler apart. Every answer and reward was right.

| | before | after |
|---|---|---|
| Core-seconds an episode | 39.1, 28.8, 34.6 | 31.3, 26.9, 32.5 |
| … the engine's | 35.3, 25.5, 31.2 | 27.7, 23.6, 28.9 |
| The step, s | 108, 90, 70 | 93, 95, 69 |
| Peak memory, MiB | 19,219, 16,644, 20,413 | 19,313, 17,120, 20,500 |

The first pair flatters the change. Its earlier run had just booted the environment, and its last episode was 10% slower even when played alone.

## The ration

A JVM adds about 60 MiB of translations that nobody shares, and a machine's ration grew back by 3 MB in a guest second. So after five runs of `javac` every new program was interpreted.
It now grows back 16 times as fast. After those five runs, a Node.js script took 8.0 s against its sibling's 6.8, where it had taken 38 s against 3.4 on another machine.
The burst is the same, and [shared code outlasts a flush](old-and-young-code.md), so a hostile guest can still only make the others translate their own private code again.
Three quarters of the store is still tables of entries. One byte of count for each offset, and one hash table for the whole store, would cut those to about a quarter. We did not build that.

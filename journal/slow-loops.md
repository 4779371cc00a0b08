# The costliest loops of instructions

**Decision:** make each slow path fast where that is invisible, and from machine version 3 charge guest time for what the guest itself decides.
The worst loop fell from 42,000 host seconds a guest second to about 1,100, stores across a page from 172 to 16, and subnormal divides from 69 to 17.
The goal of 20 is still missed by loops that miss the TLB at nearly every instruction, since a miss is invisible and cannot be charged for.

## The problem

A command's timeout is in guest time. A loop that costs the host 170 ns an instruction turns a timeout of a minute into three hours. Three such
loops were known, in user mode. We wrote 52 for a bare machine in supervisor mode, and tried the floating-point operations in each rounding mode on awkward
operands. `bench-slow-loops` runs them all. Most were over 20.

CPU seconds for a guest second, from [one run](../bench/results/slow-loops.txt) on a crowded machine. Runs differ by up to half.

| loop | 2e434e9 | version 2 now | version 3 |
|---|---|---|---|
| a store across two pages | 172 | 17 | 16 |
| divide; square root; multiply-add, each at its worst | 69; 186; 76 | 18; 14; **23** | 17; 18; **24** |
| code that keeps changing | 34 to 68 | 6 to 10 | 6 to 7 |
| random bytes from the device | 41 | 2 | 2 |
| traps, interrupts, `wfi` and SBI calls | 59 to 212 | **22 to 53** | 3 to 8 |
| device registers | 168 to 211 | **41 to 62** | 7 to 8 |
| writes of `satp` and of `sstatus.MXR` | 124 to 237 | **76 to 210** | 11 to 14 |
| 256 requests of 256 descriptors each | 59 to 953 | **62 to 867** | 3 to 5 |
| an instruction across two pages; toggling `sstatus.SUM` | 51; 26 | 20; **23** | **21; 25** |
| loads that all miss the TLB | 44 to 68 | **31 to 39** | **29 to 31** |
| stores or jumps through 262,144 mappings of one page | 27,000 to 42,000 | **50 to 96** | **54 to 97** |
| rewriting a page table that is in use | 163 to 2,700 | **92 to 148** | **109 to 148** |
| stores all over 1 GiB | 277 | **254** | **222** |
| a chain of pointers all over 1 GiB | 1,376 | **1,037** | **1,161** |

Under Linux, the three known loops went from 22 (TLB misses), 60 (subnormal divides) and 173 (stores across a page) to 15, 19 and 14.

## What was made fast, for every version

- **The TLB's searches.** The TLB finds the mappings of a page by a chain, and those of a range by a scan. A guest could make each 16,000 long, and
  ask for one at every instruction. This was the worst case by far, and nobody had suspected it. A fixed limit on a chain would hurt a page that many
  processes map for good reason. So searches draw on a credit that guest time earns, and one that cannot be paid for forgets all that it would have looked
  at. With an unlimited credit, the Swarm's commands cost the same within 1%.
- **The interpreter, when it is the faster.** A trap costs 60 ns from translated code and 22 from the interpreter, and looking for the translation
  of a one-instruction block costs 40. Such detours now draw on a ration too, and a machine that has used it up is interpreted for a while. One rule
  took down the traps, the devices, the changing code and the rarer atomics.
- **Accesses across two pages** use the TLB's entries for both, where they had walked the tables twice. We had expected to need generated code for this,
  which would have lengthened every translation. With the ration, the interpreter's is enough.
- **Floating point.** The integer path rounds on 64 bits instead of 128. A square root is the host's, corrected by one multiplication, where it had been
  63 steps of long division. The old and the new code agreed on 80 million sets of awkward operands, in all of 13 operations, and QEMU agrees too.
- **Walks** begin at the last table, if that is remembered. Without this, the changes above made 200 runs of `/bin/true` 5% slower than before. With it they
  are 7% faster, and other commands 1 to 3%. (`bench-commands`, with the rivals sharing one core.)

An idle Swarm of version 2 ends with the fingerprint that it had under 2e434e9.

## What is charged for, from version 3

A trap, an SBI call, `sret`, `wfi`, a write of `satp` and an access to a device stall the hart for 16 ns. Each virtio descriptor costs 8 ns, and each page that
is reported free 32. Real hardware takes longer over all of these. The stall uses a register that devices already had, so saved state keeps its meaning.

We first charged for writes of `stimecmp` too. Two tests that count instructions up to a timer's deadline failed, and they were right that programs
may do that. Such a write now leaves translated code only if it brings the deadline into the present run, which made it cheap enough.

## What is still slow

Whether an access misses the TLB, or lands in a page that is watched as a table, depends on when the machine was last cloned. To charge for it would
make siblings differ. And no emulator can bring a chain of pointers to 20 ns a load, since the host's own memory takes longer than that.

The remedy would be a model of a cache, kept in the machine's state and charged for by its own misses. It would add work to every load and store of
every guest, to slow the clock of a few. We did not build it. The scheduler gives such a guest only its share, and a `deadline` ends a call to it.

## Tried, and dropped: fewer translations for a JVM

Each diverged JVM adds 27 MiB of translations, so twenty of them fill the store and have it emptied. We made a page that the guest has written wait
longer before it is translated (`kBlocksBeforeHashing`). Six reseeded forks each started a JVM that sorts and formats strings, in `bench-crowd`:

| blocks before hashing | store | MiB of code after 7 s | cores a cluster: first 3 s | next 4 s |
|---|---|---|---|---|
| 64, as now | 1 GiB | 162 | 1.18 | 0.88 |
| 512 | 1 GiB | 144 | 1.45 | 0.94 |
| 4,096 | 1 GiB | 126 | 1.84 | 1.24 |
| 64 | 64 MiB, emptied seven times | | 1.21 | 0.88 |

A fifth less code costs two fifths more time or worse, so we left it. The JVMs themselves hardly feel the store being emptied. What remains is the cost to their
neighbours, which needs a store that keeps shared code when it drops the rest.

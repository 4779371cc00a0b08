# Tuning the x86-64 translator

**Five changes took 14% from `nbody`, 17% from a matrix product, and 6 to 9% from Docker's commands. A cold Swarm costs 1.12 to 1.16 times riscv64's CPU, where it had cost 1.25 to 1.30.**
None gains much alone: the profile is flat, and warm code waits for the host's caches. The aim of 0.8 is out of reach of such changes.
[The translator's page](../src/machine/x86/translator/README.md#speed) has the current figures.

Rivals ran at once on one core of an AMD EPYC that had twice as much work as cores, and we compared their CPU time. Each figure is from one such race, so 3% or less is noise.
"Commands" are `docker node ls`, `docker run`, `etcdctl put` and `sleep 2` in `bench-commands`. Their first run is cold, and their median is warm.

| change | its own gain | kept |
|---|---|---|
| Each xmm register stays in the host's, across traces | `nbody` 6% in one race, and 11% in another. Commands: none. | Yes |
| Decoding in place, with no branch on the sizes of numbers, and a table in place of a hash map | Commands: cold 5%, warm 4% | Yes |
| A cache of what Zydis has encoded | Commands: cold 1%, warm 5% | Yes |
| Dead flags are computed again in a guard's cold code | `nbody` 4%, xz 1%. Python: none. | Yes |
| Vectors' upper halves are stored in a guard's cold code | [A matrix product with FMA](experiments/x86-matrix-product.c) 17%, in a build that also had faster paths in the MMU. SHA-256: none. | Yes |
| Translating moves from segment registers and the `fs` and `gs` bases, a quarter of all steps; decoding a step without the cache of blocks | Commands: none | [No](experiments/x86-fewer-steps.patch), but [later](x86-windows-and-loans.md) the first half |

The first four together took 3% from a cold `bench-crowd` in one race, and nothing from a warm one. So the fall in the cold ratio is more than we can trace to them. The warm ratio rose, from
1.01 in that race to 1.06 to 1.12. Between the two, both machines got a faster MMU, and riscv64 alone a faster store to page tables.

We had expected Go's use of `xmm15` to make the first change count in Docker's commands. It did not.

## Where the time goes

In a warm `docker run`, translated code is 57% of the time. Its largest parts are the wait for a TLB entry (5%), the first instruction of a trace (5%), doors (2%) and the look-up of an
indirect target (4%). All four are misses in the host's caches. An instruction takes 17 bytes of hot code, and about 1.5 times as long as on riscv64, which runs a quarter more of them.
Kubernetes 1.34 has the same profile, with 61% in translated code, and nothing else over 4%. It takes a step once in 2,600 instructions, most often for a store to a page table.

`lahf; seto` costs about four simple instructions. We thought of moving it into a cold stub for each branch that has never been taken (*not built*). Such a branch is often taken later,
and the stub's cache miss would then cost what a hundred saves do.

Three quarters of the store is tables of entries, at 16 KiB for each page of code. Clearing them is about 4% of a cold run. A smaller table is the next thing to try.

## Python runs that took three times as long

We suspected two hot pages in one slot of the TLB's front. Of 41 runs with different layouts, two did have a million refills more, in 490 million instructions.
But they took 400 and 421 ms, where the others took 327 to 651. So the conflict is real, and is not that slow. We could not reproduce a threefold run on a warm store. The slow ones that we
did see came when the machine's load rose, and slowed every workload alike.

## Against QEMU

The earlier 4.8 times was for `docker run` in a machine that had just booted. The goal is for a fresh fork, where QEMU starts with no translations and ours are shared.
Five QEMUs could not form a Swarm on the crowded machine, since a join timed out. So both sides ran a Swarm of one machine, from the same image.
That gave 10 times for `docker run`, in CPU time. It is another load than the 4.8's, and no gain: the old load gave 4.7 again for the first run in a machine, and 3.1 for the second.

Steady compute was timed by the wall, and the machine's load swamped it: `nbody` took 2.7 times the host's time in one set of three, and 6.0 in the next. Its best runs gave 3.7 and 4.1.
`bench-machine` now prints CPU time too. It has yet to be run so, or on a quiet machine.

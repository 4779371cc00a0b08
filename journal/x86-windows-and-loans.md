# Kept windows, lent registers, and a wrong answer

**Decision:** a trace keeps up to five looks in the TLB across other accesses, and a long block lends host registers to the guest's busiest.
SHA-256 takes 25% less time, and AES-GCM about 15% less. **Docker's commands and Kubernetes gain only 1 to 4%, since they wait for memory.** Reading the emitter found a wrong answer.

## Two faults of exactness

**Lost upper halves.** An instruction's guards share one piece of cold code, which stored the vectors that the *last* guard had left unstored. An instruction that crosses a page has a first guard for its
bytes there. A call, return, indirect jump or push then stored the vectors, and made a second guard. So a miss at the first lost the upper half of any register that AVX code had just written. Whether it missed depended on the TLB, so siblings could part.
That guard now settles everything first, and an invariant holds all of an instruction's guards to one state. The fuzzer had needed a vector write, a call and a page's end in one block. It now aims for that, and finds the old code at seed 3.

**An imported interrupt.** [We had mended this](releasing-amd64.md) for amd64 as the board was made. riscv64 had it too: a run divided after 1 ns took the interrupt, and an undivided one did not.
And a halted machine idles with no board, so the first mend did not reach it. `Machine` now routes as it is made.

## Where the time goes

We sampled the host's instruction pointer, and sorted the samples in translated code by the bytes before them. The first two columns are fresh forks with warm translations.

| % of all time | Docker's commands | idle Kubernetes, and `kubectl` | xz |
|---|---|---|---|
| The guest's own access, just after a probe | 21 | 23 | 41 |
| Waiting for the TLB's entry, in probes and checked entries | 9 | 11 | 9 |
| The first instructions of a trace | 7 | 6 | 5 |
| Shared routines, mostly finding a jump's target | 6 | 6 | 3 |
| All other translated code | 17 | 18 | 18 |
| C++: refills, walks, copies and steps | 40 | 35 | 23 |

A better emitter can shorten only the fifth row, which includes the guest's own arithmetic. If it were free, these would cost 0.82 of what they do. So 0.8 of riscv64 cannot come from the emitter.
In 10 s, an idle Kubernetes runs 1.6 billion instructions, and brings 1.4 million entries back to the TLB's front. 790,000 of those are user reads that lost their slot to another page.
We suppose that those are Go's collector. [A larger front](a-growing-tlb.md) is the thing to try for it.

## What each change gains

Rivals ran at once on one core of a crowded Zen 5, and we compared their CPU time. Each figure is one such race, so 3% or less is noise.

| change | its own gain |
|---|---|
| Kept windows | AES-GCM 13%, a Python loop 3 to 6%. SHA-256 and `nbody`: none. |
| Loans | SHA-256 14%. Others: none. |
| Both | Docker's commands 1%. xz: none. |
| Translating reads of selectors, `cr2` and `cr3`, the bases of `fs` and `gs`, and `pop rsp` | With the two above, 0 to 4% of Docker's commands, and 1 to 2% of an idle Kubernetes. [We had turned most of it down](tuning-x86.md), and kept it now for its count: about a third of Kubernetes's 625,000 steps. |
| Translating shifts of 8 and 16 bits by `cl` | Not timed. `shr` was 81,000 of those steps. |
| Skipping holes when the guest reports free pages | An idle fork's first 5 s, 5 to 10%. `docker run`, 1 to 3%. |

The last was not the translator's doing. An amd64 Swarm is ready while Linux is still reporting its untouched memory, and each fork then looked up those pages one by one.

On [a quiet machine](../bench/results/amd64.txt) with an older EPYC, by turns with bd21cb9d, SHA-256 took 0.74, 0.75 and 0.75 of the time, and AES-GCM 0.82, 0.82 and 1.28.
xz took 1.08, 1.04 and 1.22, beside other benchmarks that differed between the turns. Two races on one core gave it 1.00 and 0.98, so we do not think that it became slower.

## Keeping a window true

Another access's refill can copy a kept window's page, and a step can unmap it.

| option | |
|---|---|
| Leave the trace at any miss while a window is kept (*not built*) | Nearly every such place would get a second translation. |
| Check all five around every call of C++ | Built first. It took 1.6% of Docker's commands, which was more than the windows gave them. |
| **A guard's cold code says which are live** | It costs nothing where none is. |

## Wrong guesses

We thought that `lahf; seto` was the main cost of branchy code, and designed a way to leave a recipe's number in `eax` instead. In a loop of six instructions, the pair took 0.25 ns and the `mov` 0.14. Not built.

We expected to miss the goal for floating point, and planned to peel loops of one block. A quiet machine gave 2.5 to 3.2 times the host's time, where the crowded one had given up to 6. Not built.

An idle amd64 Swarm runs half as many instructions again as a riscv64 one in its first 40 s. We looked for a setting to blame, and found none: 62% are in user mode, and WireGuard's timer leads the rest.

## Testing it

The pinned digests include the fuzzer's programs, so the new sequences are in a third kind of program. We planted fifteen bugs in the new paths, and it caught thirteen within 200 seeds.
It missed a window that a step unmaps, and a narrow shift by its whole width. Each has a case in `translator_test.cc`, which fails with its bug. Then 17,000 seeds passed.

# The x86-64 board

**The board has only what a 64-bit Linux needs: no firmware code, no other mode, one APIC mode and one timer. Its page walk writes nothing.**
Debian 13's stock 6.12 kernel reaches a shell in 924 million instructions, which took the interpreter 11 s on one core of a crowded Intel host.
The same boot, broken off, cloned and reloaded at random, ends in the same digest.

[The manual](../src/machine/x86/README.md) says what the board is. This says why. Options marked *not built* were only reasoned about.

## Accessed and dirty bits

RISC-V lets a clear bit be a fault, so its walk writes nothing, and the TLB is [invisible](the-invisible-tlb.md) at no cost. An x86 processor sets
those bits itself, in the very pages that the MMU watches. If a hit skipped a write that a miss would make, a fresh clone would differ from its parent.

| option | outcome |
|---|---|
| Set the bits inside the walk (*not built*). | A store can copy a table or end the watch on it, under the walk's own pointers. Refills, which no instruction asked for, would write too. |
| Stop the walk at a clear bit. Let a real access set it with an ordinary watched store, and walk again. | Chosen. The shared walk stays pure, and a page is cached only when a walk to it would write nothing. It costs up to five more walks for a page's first use. |

A guest that clears a bit stores to a watched table, so the mapping goes, and the next access sets the bit again with no `invlpg`.
The MMU's shortcut to the last table had to learn what the upper levels forbid, since on x86 any level can withhold a right.

## Other choices

| question | chosen | instead of (*not built*) |
|---|---|---|
| RAM under the devices | 4 MiB of it is hidden, so a physical address is always the offset in `memory`. Pages that are never touched cost nothing. | Moving it above 4 GiB, as a PC does. Every conversion would need a branch, to give a large machine 0.1% more. |
| The kernel's format | An ELF file, which the image builder takes out of the bzImage. Machines share its pages with the image. | Letting each machine unpack its own private copy at each boot. The price is that there is no KASLR. |
| Panic or reboot | Linux's `reboot=panic_warm` leaves `0x1234` at address `0x472`, so RISC-V's arguments serve as they are. | A pvpanic device, whose driver would have to load first. |
| A triple fault | A panic. | A reboot, which would loop for ever on a broken kernel. |
| ACPI tables | Written by 140 lines of C++, from the constants of `layout.h`. | Compiling them with iasl, which is one more tool and a second copy of each address. |
| The instruction after `sti` | The state holds the count of instructions at which interrupts wait, so nothing has to clear it. | A flag, which would end the run after every `sti`. |

## What happened

The kernel booted at the first attempt, in 1,708 million instructions. The arguments that RISC-V guests already get (`cryptomgr.notests`,
`init_on_alloc=0` and others) together brought that to 924 million. Without them the kernel also ran 498 million instructions during the first 10 s of
sleep. We did not find out which argument ends that.

In a profile of the whole test, the two virtual calls that look in the TLB took 10.6% of the time. We left them, since a translator will not make them.

## How well the tests see

We planted seven bugs, one at a time. The fuzzer ran seeds 0 to 299.

| planted | `x86_system_test` | `fuzz-x86` |
|---|---|---|
| The shortcut to the last table forgets the upper levels' rights | caught | seed 10 |
| A store to a clean entry invalidates nothing | caught | seed 93 |
| `sti` does not end the run for a waiting interrupt | caught | seed 0 |
| `wrmsr` does not end the run | caught | seed 1 |
| Turning SMEP on keeps the TLB | caught | missed |
| A store after a load leaves the page clean | caught | missed: its referee has the same walk |
| Address spaces are tagged by the low 16 bits of the root's page | caught | missed: its machine has 4 MiB |

The system level has not been compared with QEMU or with hardware. Its tests' expectations are our reading of the architecture, and the kernel is the only outside check.

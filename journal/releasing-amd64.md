# Releasing amd64

**amd64 is offered as part of machine version 4, with 989 pinned digests. 314 of them rest on the host's floating point, and bind only hosts of a signature that we have seen.**
Two things changed before the definition froze: a chunk of a `rep` store is translated once, and the kernel gets `tsc=reliable`.
The worst known loop fell from 6,418 host seconds a guest second to 221, and code that rewrites itself from 872 to 37.

Options marked *not built* were only reasoned about.

## What had to change first

Whatever a guest can observe is fixed once it is released, and that includes which instructions stall. So we first wrote 41 hostile loops, to learn which needed a charge in guest time.
These are host seconds for a guest second, from one run each on an AMD EPYC with twice as much work as cores. Runs differ by up to half.

| loop | before | after | by |
|---|---|---|---|
| `rep stosb` over the root page table | 6,418 | 221 | one translation for each chunk |
| `rep movsb`, `rep stosb` onto its own page | 593, 301 | 39, 33 | the same |
| `rep stosb` where there is no RAM | 377 | 17 | such a chunk is one element, with a device's stall |
| rewriting the next instruction: a shuffle, a sum's operand, its operation | 872, 267, 187 | 37, 26, 28 | a block that has changed is decoded one instruction at a time, and vector forms with an immediate are cached |
| `rep movsw` one byte onto itself | 141 | 32 | carrying the overlap in a register |
| a locked sum across pages; `rcl`; `dpps` | 58, 24, 51 | 34, 10, 31 | a step takes 6 from the ration of detours, not 2; an access across pages uses the TLB |
| an instruction across pages | 80 | 77 | |

Only the first and third rows are visible to a guest. The first also spares a page's first chunk 64 slow stores. We added no stall.
A stall for an access across pages (*not built*) would have ended the run in ordinary `memcpy`s. One for a store to the running page (*not built*) is evaded by a second mapping.
So the bound is of RISC-V's kind: most loops cost 10 to 40, and those that rewrite a page table cost what [its do](slow-loops.md), or half as much again.

Init read the TSC's rate from CPUID, and divided by zero under QEMU. It now reads the kernel's figure, which is exact on our machine. A new init also renames every amd64 image,
so nothing that a draft had booted is found in a cache. From here on the key's architecture and machine version name the definition, and the pins hold it to that.

## Pins, with one vendor's processors

We had only AMD processors, and a fleet of thirty machines had no Intel among them. A pin that differed on Intel would fail the tests there, though no promise was broken.

| option | |
|---|---|
| All floating point in software (*not built*) | The only sure way. The translator would lose its vector speed, and the x87's corners would be checked against AMD alone. |
| Pin everything, and hope (*not built*) | |
| **Divide the lines.** Those that the host's floating point computes bind only a listed signature. | Chosen. |

The division must itself be right, so we tested it twice. A planted bug makes every borrowed result wrong, and no other line may change. And we ran `x86-digests` under qemu-user 7.2,
as a third vendor with a poor x87. Both found the same mistake: the fuzzer's programs about paging stray into data, and run it as x87 instructions.
With that line moved, QEMU gave all 675 other lines, its translator agreed with its interpreter, and it had a signature of its own, as it should.

We also read the translator's lists against the known differences between the vendors, and changed nothing. For each instruction it keeps only flags that
the interpreter's comparison with an Intel processor held to the host's.

## What the other tests found

The end-to-end files below ran whole on amd64, most for the first time. Only five cases failed, each of which asks for machine version 2.

    agent_down audit cli closed_port commands connections deltas exactness failover forking guest_corners
    injected_faults isolation lost_host moves neighbours past quarantine real_clients recovery
    speculation standbys swarm terminal warm_hosts

A new fuzzer runs random bytes, from registers that are damaged in any way that an import accepts. No byte upset the translator in 9,000 seeds. But seed 74 led us to a fault:
a device's interrupt that imported registers had never routed was delivered wherever the first run ended, so siblings of a hand-made export could part. The board now routes as it is made.
Refusing such registers (*not built*) would have risked refusing sound ones.

Our first cache of vector forms took a blend's last byte, which names a register, for an immediate. `Decode.TheCacheOfFormsChangesNothing` and three digests caught it.

## Hosts that cannot run it

A host with no signature passes a create on before reading its folder, so the other host sees the client's own messages, and the request's digests stay the same.
Receiving the folder first (*not built*) would spare a riscv64 folder the extra hop, at the price of a second way to send one.

A backup could not be restored on another vendor, since the cluster kept its signature. That left its data out of reach once the old fleet had gone. A restore replays nothing,
so it now takes a new signature when no host has the old.

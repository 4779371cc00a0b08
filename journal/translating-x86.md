# Translating x86-64

**Hot x86 code is encoded afresh from an allowlist, with the flags in `ax`, `rsp` as a host address, and the vector registers in memory.**
Its first run booted Debian's kernel to the interpreter's digest. A live Swarm cluster costs 0.96 to 1.06 times what it does on riscv64.
[The manual](../src/machine/x86/translator/README.md) has what is translated, and the current figures.

Every timing here is CPU time on an AMD EPYC (Zen 5) that had two to five times more work than cores. Rivals ran at once on one core, so
that they met the same neighbours. Even so, one binary's runs differed by a fifth. Options marked *not built* were only reasoned about.

## What both translators share

The runner, the region finder, links, doors, detours, probes and routines moved into `jit/`. Two registers' names and a few distances, a
`Convention`, were all that the emitters differed in. RISC-V's translations are the same bytes, and `bench-crowd` has the same fingerprint. It took 1.02 times as long, in one pair.

| question | chosen | turned down (*not built*) |
|---|---|---|
| Two architectures under one budget | One store, with the architecture in the key and pages of two sizes. | A store for each. When the budget ran out, the one that was refused would flush itself again and again while the other held nearly everything. |
| An entry for each byte, or each two | A shift in the page's key. | A template, which would have made templates of the store and the emitter too. |

The store used to begin with 64 no-ops that slid into RISC-V's exit, so that a count could be jumped to like code. With two exits, the look-up compares instead.

## Flags

Any load can fault, and the fault pushes the flags, so even dead flags must be exact at every probe. They are saved by `lahf; seto al` before the first
thing that changes the host's, and `ax` is kept for them. In memory they would free one register, and cost four more bytes at a fifth of all instructions.

We first meant to trust that both vendors clear AF after `and` and `test`, and to check it as a host starts. We found no need. `test a, a` is
`cmp a, 0` and `xor a, a` is `sub a, a`, which define it, and the rest get an `and` on `eax`. So nothing undefined is borrowed. The one property of the host that
we do test is the order in which its FMA chooses NaNs, since a guard would have raised the denormal flag.

## The stack

Half of all accesses are near `rsp`. RISC-V's way takes two registers, the guest's and a window. Here one does: `r14` is `rsp` less a shift, chosen so that on the
stack's present page it is a host address. A check is a subtraction and a comparison on a hot line, 21 bytes against a probe's 41, and the loads do not wait for it.
The price is two instructions wherever `rsp` is used as a value, and `sub rsp, 40` is such a place, for its flags.

No value of the page's address can mean "none", since a guest can put anything in `rsp`. So while there is no page, its address is kept 2^63 from `r14`.

## Vectors

They stay in the saved state, and the host's register of the same number caches each along a trace. Stores are put off until a guard or a jump. So entering
and leaving cost nothing, and a legacy instruction keeps the upper half simply by storing 16 bytes. Holding all sixteen in the host's registers (*not built*) would
spare the stores, but each refill would have to save them, and Go uses `xmm15` in most functions.

Whether the unit is on is part of a translation's key, which takes the check out of every trace.

## What we measured, and changed

We counted what left translated code, over 15 billion instructions of commands in fresh forks of Swarm.

| found | change | its own gain |
|---|---|---|
| 9.2 of 19.2 million steps were instructions that cross a page. | The translation guesses the bytes on the next page, and compares them at each run. | With the next row, a Python loop of 2.5 billion instructions now takes 20,000 steps. Not timed alone. |
| 2.9 million were short `rep stosq`. | Inline. | Not timed alone. |
| Zydis took 4 to 11% of the time, on code too cold to translate. | A cache of decoded instructions by the bytes before their displacement and immediate. | 0.269 to 0.260 cores a cluster while code is new, and 0.137 to 0.136 later. We had expected 10% and 4%. |
| The first Python program after a boot took 6.0 s and the next ones 1.4 to 2.4. It had 139 million instructions interpreted. | A boot adds 143 MiB to the store, and the ration was RISC-V's 128. It now grows with the architecture's size. | 1.44 s in one later run. |
| SHA-256 keeps six registers in memory, and waits for them. | Reading them only as 64 bits, as they were stored, so that the processor might rename them. | None: 1.83 s against 1.80. Not kept. |

The interpreter's cache of blocks went from 18 MiB a thread to 1.1, since it now holds only cold code.

Two things are still slow. `nbody` takes 4.7 times the host's time: its loops of three rounds index the stack, and each such access needs a whole probe.
And one Python run in three to eight takes up to three times as long as the others. One such had 6 million refills in place of 25,000, so we suspect two hot pages in one slot of the TLB's front.

Left to try: choosing host registers for each trace, and not saving flags that cold code could compute again.

## How well the tests see

The fuzzer passed its first 3,000 seeds, which made us doubt it, so we planted sixteen bugs. In 2,000 seeds it caught thirteen, ten of them within 400.
It found a stale window only at seed 966. With runs of accesses from one register it does at 35.

| missed | now |
|---|---|
| A step that ran other bytes than were guessed came back, and had its flags masked as the guess's. We had written this bug, and found it by reading. | `AnInstructionAcrossPagesBecomesAnother` |
| `idiv` of the least number by −1 faults the host. | `NoDivisionFaultsTheHost` |
| A step moves the stack's page under a window. It was caught at seed 1,076, and missed after the programs had changed. | `AFrameStaysOnItsPageThroughAStep` |
| A window outlasts a step that comes back. | Not tested. We found no instruction that can get there: each such step ends the run. |

One wrong answer got past them all. A fork [inherits its kernel's translations](a-fork-that-knows-its-kernel.md), which was written at the same time and knew nothing of modes.
A fork made just after the vector unit was turned off went on using it. We found that by reading, and `ACloneInheritsNoCodeOfAnotherMode` failed before the fix.

## On AMD

The interpreter's tests had only run on Intel. One case differed: AMD runs `pause` with REX.B as `xchg r8, rax`. The machine does neither on the host, so
only the test changed. The translator, in turn, has only run on AMD.

# Two architectures on one MMU

**The TLB, the watching of page tables, virtio, the store of translations and the loop that runs a machine are written once, and know no architecture.**
No pin of versions 2, 3 or 4 moved. `bench-machine` takes 0.993 to 0.997 of the CPU time that it took before.
The translator's runner and emitters are still RISC-V's alone.

## The problem

RISC-V's registers were named in the MMU, the TLB, the network card and the board. An [x86-64 machine](the-x86-board.md) would have had to copy
all of them, and the watching of tables is where [a guest once saw stale code](bugs/l01-stale-translations.md).

## The choices

The options that we turned down were reasoned about, not built.

| question | chosen | turned down |
|---|---|---|
| A tag held a 38-bit address and the root's page. With 47 bits, 16 are left, and roots 256 MiB apart would share mappings. | The MMU numbers roots as it meets them, and starts again after 4,096. One `Tlb` serves both, for one more hash lookup at each switch. | A template over the width, which x86 would still need the numbers for. Tags of two words, which would double the cache lines of a set. |
| The walk | `BasicMmu<Paging>` has the loop, and asks the architecture about one entry at a time. | A walk for each, with the watch and the shortcut to the last table in both. |
| Registers | A variant of two plain structs with the same method names. | A shared base. They are hashed as they lie in memory, so every stored digest would change. |
| The board | One `Board`, with a variant of `Platform`s that it visits once a run. | A virtual board for each. Both would have had the rules for page allowances, the outbox and power, and `MachineState` would have had to lie below the two types that it holds. |
| Devices | They reach memory by virtual calls on `GuestRam`. | Templates, which would put all of virtio in headers for a cold path. |

Each folder is a library with its own include path. We added an include across the seam to each of the five, and each failed to compile.

## What it costs

`bench-machine translator`, release builds of 3545cf4 and 69a1ae8, by turns on a virtual AMD EPYC machine. Medians and ranges of five runs:

| seconds | before | after |
|---|---|---|
| boot to Docker and etcd | 5.12 (4.69 to 6.32) | 5.16 (4.74 to 6.23) |
| `docker run`, again | 0.79 (0.72 to 0.84) | 0.83 (0.73 to 0.97) |
| 500 processes | 0.67 (0.60 to 0.93) | 0.65 (0.61 to 0.74) |
| xz | 2.44 (2.27 to 2.93) | 2.66 (2.35 to 3.83) |
| Python loop | 1.85 (1.78 to 1.94) | 1.97 (1.77 to 2.39) |
| the whole run | 33.0 (32.1 to 39.4) | 35.5 (32.2 to 41.5) |

That machine slowed by a quarter halfway through, so these runs could not say whether the 7% was real. We then ran the testing builds of 4ba825b and 69a1ae8 *at once on one core* of an Intel
host, where both meet the same neighbours, and compared the user time of `bench-machine warm`. In four pairs it went from 25.99, 26.13, 25.65 and 25.60 s
to 25.91, 26.04, 25.48 and 25.43 s. The worst ratio was 1.005 for xz and 0.995 for Python. RISC-V's interpreter was not timed.

## What went wrong

Giving RISC-V a namespace broke the test of upgrades, which compiles today's pinned workloads against the source of an earlier release.

## What an x86 translator must still move

- `Runner`, the frame, and the emitters of TLB probes and checked entries are in `riscv/translator`. With one user, we could only have guessed at their common shape.
  `jit/` has the store, its pages, the record and the patching of links, and the rations.
- A `CodePage` has an entry for every two bytes, and x86 needs one for each.
- `CodeCache` has one store, and its key names no architecture. x86 needs its own, under the same budget.
- `ImageOf` returns an amd64 machine's kernel as it lies in memory, which `PowerOn` refuses. No cluster has such a machine yet.

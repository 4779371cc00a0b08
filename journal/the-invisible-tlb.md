# Keeping the TLB invisible

A clone starts with an empty TLB, and its parent goes on with a full one. Real hardware may keep
using an entry after its page table has changed, until the kernel fences. If ours did, then wherever a
guest changes an entry and puts off the fence, the clone would fault and the parent would not. Linux
does that on purpose when it ages pages, and a hostile guest can do it at will.

There are four ways out.

1. **Put the TLB in the cut.** Then its size and its policy are part of the machine's definition for
   ever, and of every checkpoint. We did not build this.
2. **Hope.** Obey fences, as QEMU does, and trust the guest.
3. **Obey fences, and also empty the TLB at every instant where a cut could be taken**: the start of
   each 200 µs window. That is exact for clusters, though not for a clone at any instruction.
4. **Never be stale.** Watch every page that a walk has read as a table, keep those pages out of the
   TLB for writes, and on a store to one forget exactly what that entry mapped. A fence then has
   nothing to do.

We built the fourth, expecting to pay for it, and then the second and third to see how much
(`experiments/tlb/`). Each row is the sum of the medians of six commands, over 21 fresh forks of the
swarm each. The three ran side by side, three times, on a host with a load of 37 to 68, so only large
differences count.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| never stale | 807 ms | 718 ms | 976 ms |
| ordinary | 1,028 | 1,228 | 958 |
| ordinary, emptied each window | 1,470 | 1,615 | 1,284 |

The exact one is no slower, and probably faster. Linux fences far more than it changes, and with one
hart and no stale entries each of those is free. The kernel's half of the TLB also outlives a switch
of process, once a 2 KiB comparison has shown that the two roots agree there.

We also ran the ordinary TLB through the test that clones a booting Linux at 1,000 random
instructions. **It passed.** That test is the obvious one, and it would have let us ship a machine
that parts from its siblings only under memory pressure, or when an agent probes it. The tests that do
guard this are bare-metal guests that never fence ([testing the machine](testing-the-machine.md)).

## What it took

- **Finding entries by physical page.** When a shared page is copied, every alias of it must go. Each
  entry is on a ring by its page's number. The same rings take a page out of the write TLB when it
  becomes a table, is shared with the disk, or is hashed for the translator.
- **Letting go of a table.** Nobody says when a page stops being one. After 24 stores with no walk
  between them, we forget all that it mapped and stop watching. Linux zeroes a page before it reuses
  it, so that happens at once.
- **No accessed and dirty bits set by hardware.** A clear bit faults (Svade), so a walk is a pure
  function of memory. Otherwise a miss would write to the guest's memory, and a hit would not.
- **No address-space ids.** They only help a TLB that has to be flushed.

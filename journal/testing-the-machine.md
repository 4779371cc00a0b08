# How we know that the machine is right

The machine must do what the manual says, and it must have one future: a guest may not be able to
tell where it was cloned, what the TLB held, which tier ran its code, or where its pages were. That
Linux boots shows little of either. A kernel fences after most edits of its page tables, so it would
run for hours on a TLB that is not exact.

## Against QEMU

We generate user-mode programs from a table of 228 encodings, which is written as the manual draws
them and shares nothing with the decoder. The same bytes run on `qemu-riscv64`, on the interpreter
and on the translator.

Comparing the registers at the end would be simplest, but random code overwrites nearly all of its
results unseen, and soon computes only zeros and NaNs. So a program stores each result in a log just
before it is overwritten, and keeps loading fresh operands, drawn so that sums cancel and products
land on the edges of the range. The first word of the log that differs names the instruction. We
count only random instructions that are sure to run, once each: not the loads and stores around
them, nor the repeats of a loop.

We expected to find our own bugs this way. Every disagreement so far was the reference's:

- Debian 12's QEMU 7.2 gets `ctzw` wrong when the low word is zero and the high word is not: it
  answered 59, and the answer cannot exceed 32. We could have kept that operand out of the programs.
  We moved to Debian 13's QEMU 10 instead, so that nothing is left out.
- QEMU 10's optimizer is now and then wrong across instructions. One `slliw` gave
  0xffffffff0000005a, which is not the sign extension of anything. With `-one-insn-per-tb` it agrees
  with us, but the test took 16 CPU-seconds a million instructions instead of 6. So that mode settles
  disputes, and each dispute is printed. Our last run of 100 million instructions had two.

## From the inside

QEMU is no reference for the privileged side, since its TLB is allowed to be stale. There we use
bare-metal guests that check themselves, and that contain no fence at all. Each is run five ways:
interpreted; interpreted and replaced by its clone at random instructions; translated when hot;
translated at once; and translated into a cache so small that it is flushed, while being cloned. All
five must end with one digest.

Three of the guests are random. The *tangle* uses a few pages as page tables, code, data and disk
buffers all at once, and checks its loads and stores against a page walk of its own. *Noise* is any
instruction at all, privileged or not, with registers that point into the code. The *vandal* offers
nearly good requests to every device.

## Can the tests fail?

We planted 29 bugs, one at a time: 12 in the MMU, 8 in the translator, 3 in floating point, 3 in the
devices, 2 in interrupts and 1 in cloning. The tests caught 27, and the tangle was the first to catch
most of them. Two survived:

- A used ring that starts in RAM and ends outside it. We had counted on the vandal, which has to hit
  the last few bytes of memory with the right register and then use that queue.
- A machine that keeps its pointers into translated code across a flush. We had assumed that the
  small cache was flushed at the moments that matter, and had not checked.

Each now has a test of its own, which catches it. Our first test for the second did not: it flushed
the cache with code so sparse that a stale pointer found only zeros, which are harmless. Eight tangles
that take turns on one thread caught it ten times out of ten.

A thirtieth, a TLB that is kept after its pages were evicted, was caught by the Linux boot that is
paged out as it runs.

## What random tests did not find

Reading the virtqueue did. Each request was limited to 4 MiB and each notification to 256 requests,
and nobody had multiplied the two. A guest that was allowed 100 pages made one store allocate
1,029 MiB. The vandal could not see that, because its requests are small and it checks only that the
host survives. A notification may now move 17 MiB, more than a driver that keeps to the offered sizes
can ask for.

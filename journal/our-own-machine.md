# Why we built a machine

A fork has to be exact and fast, on hosts with no hardware virtualization. Writing a computer is the
largest thing that we could have chosen to do, so these are the ways round it that we looked at first.

**KVM.** `/dev/kvm` opens on our hosts, but it is a software back end: the CPU has neither VMX nor
SVM. In an earlier trial a stock x86-64 kernel was still in early boot after 100 s. And real hardware
would not give us the second half of the promise anyway. Siblings would be equal at the cut, and
would part at the first timer interrupt.

**QEMU, with snapshots.** It runs the same image, so it is our peer in the benchmarks
([docs/performance.md](../docs/performance.md)). It is one process for each machine, so a fork of five
is five stops and 240 starts, each at its own moment, with frames in the kernel's sockets that belong
to no snapshot. Its translated code is private to each process, so every copy starts cold. Its
instruction-counting mode is deterministic for one machine, but it has no clock that five share.

**Containers, with CRIU.** The guests are there to run Docker, WireGuard and firewalls, and to be
broken by an agent in training. That needs a kernel of their own.

What decided it was not speed, but that three things only come together inside one program: a cut
that is a copy of a few structures, one clock for all members, and a future that depends on nothing
else. The last is also what makes a fork durable without writing it down, since it can be recomputed.

## Why RISC-V

Debian 13 supports riscv64, with Docker and etcd, so the guest is stock. And the whole architecture
that Linux needs is small: about 110 lines state every integer instruction's encoding and meaning
(`src/machine/riscv/cpu/operations.h`), there is one page-table format, and the firmware can be a `switch`.
The price is that users' container images must be built for riscv64.

## An interpreter that remembers nothing

The usual fast interpreter decodes a page once and keeps the result. That is one more cache to keep
invisible, 16 KiB for each page of code, and it would have been dead weight once a translator ran the
hot code. So we tried first without: the first 16 bits of an instruction index a table of handlers,
and fields are taken from the word each time. Self-modifying code then needs no thought at all, which
is what a reference should be like.

We feared that it would not reach 200 million instructions a second. The danger is a chain of
dependent loads: the next instruction's address waits for this one's length, which waits for its
bits. So every handler has two entries, one for each length, and the host's branch predictor breaks
the chain. It booted the kernel to a shell at 399 million a second on a quiet host, and at 264 to 314
on a busy one. We never built the decoding kind.

## Devices that finish at once

A disk request is served inside the store that announces it, so a clone never holds one half done.
Taken alone, that would let a guest buy a millisecond of the host for one nanosecond of its own, and
hold up a cut. So the hart is stalled for 200 ns a request and 1 ns for each 16 bytes.

A whole, aligned page moves between disk and memory by reference. That was meant to save a copy, and
turned out to matter more for sharing: the page cache of all five members is the image's own pages,
already hashed, so the translator finds their code without reading them.

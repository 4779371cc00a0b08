# Several CPUs that take turns

With one CPU, `docker run --cpus 2` failed, runtimes chose their serial collectors, and no race between threads could show.
An amd64 machine can now have eight, which share one thread, one clock and one TLB. It stays exact. The aim that two cost at most 1.25 times one is met by three loads of seven.

[turns.h](../src/machine/x86/system/turns.h) has the rules. A trial of about 120 lines had shown that Linux boots through ACPI's wake-up mailbox, with no real mode.

## What changed from the trial

- **The other CPUs are on the heap, and are saved only if there are any.** In the trial they were an array in `Registers`. That would add about 9 KB to every clone and fingerprint of every machine, RISC-V's too, since both are in one variant.
- **A turn has no end while nobody waits.** The trial left translated code at every slice. Now a turn gets its end when another CPU wakes. Switching at once was not tried: the waker usually still holds the lock that the woken CPU wants.
- **`pause` is a guard in translated code.** The trial chose by a global setting, which cannot work when machines of both kinds share translations.
- **The shadow of `sti` survives a switch.** It is kept as a count of the machine's instructions, which moves on while a CPU is parked. A turn that ended between `sti` and `hlt` would have taken its interrupt first, and then slept. This was found by reading.
- **A switch stalls the machine for 200 cycles.** Otherwise two CPUs that spin would switch at every few instructions, and could empty the TLB each time. The figure was not tuned.
- **CPUID describes one socket.** The trial's CPUs were each a socket.

Neither these nor the slice's length were measured one by one.

## Exactness

The fuzzer's programs now also run on 2, 3 and 8 CPUs, which interrupt each other, start each other, and have the serial port interrupt them.
About 900 seeds found no difference between an interpreter without a TLB, a translated machine, and one that is broken off, cloned and reloaded.

## The cost

`bench/several_cpus.py`, with slices of 20 µs, at 4 GHz, in the testing build. These are the engine's CPU seconds, the least of three runs by turns. The host had a load of about 75 on 32 cores, so the ratios of single pairs vary widely.

| load | one CPU | two | ratio | ratios of the three pairs |
|---|---|---|---|---|
| Python's imports | 0.79 | 0.82 | 1.04 | 1.02, 1.06, 1.38 |
| Go's command lines | 1.74 | 1.85 | 1.06 | 0.76, 1.14, 1.29 |
| a pipeline | 0.63 | 0.68 | 1.08 | 1.09, 1.08, 1.04 |
| PostgreSQL, 4 clients | 1.54 | 2.05 | 1.33 | 1.06, 1.12, 1.80 |
| 300 processes | 0.84 | 1.13 | 1.35 | 0.87, 1.63, 1.57 |
| 30 puts to etcd | 2.30 | 3.25 | 1.41 | 1.12, 1.38, 1.41 |
| 20 idle seconds | 0.14 | 0.23 | 1.6 | 1.85, 1.36, 1.63 |

The trial had 1.27 to 1.46 for Go's command lines, and 1.42 to 1.86 for etcd. In it, slices of 500 µs cost a tenth to a fifth less, and hid a race that 20 µs showed.
The loads that miss the aim start or wake many processes.

### A profile of the worst case

We guessed at Linux's own further work, or the TLB's changes of address space. For an idle machine, neither was borne out. This was a bare Debian at 4 GHz, in the testing build, on a host with a load of about 70.

| | one CPU | two |
|---|---|---|
| Instructions in 6,000 idle seconds | 127 million | 128 million |
| Timer interrupts in 600 idle seconds | 1,605 | 1,641 |
| CPU seconds for `sleep 20000`, the least of seven by turns | 0.60 | 1.00 |
| Samples in one `sleep 60000`: in translated code | 3,247 | 3,995 |
| in the rest of the engine | 2,285 | 2,999 |
| CPU seconds for 300 processes, the least of seven by turns | 0.32 | 0.35 |

The idle pairs had ratios from 1.44 to 2.21, and the profiled pair 1.27. So **the aim is still missed**, by an amount that this host could not pin down. The 300 processes had ratios from 0.88 to 1.17.

The profile is flat. The TLB's functions are not among those that grew. The only functions that stand out are those that ask when the other CPU wakes, and they add about 6% to the cost of one CPU.
Half of the increase is in translated code, though the shorter run had as many instructions with either. We did not find out why.

Remembering each parked CPU's wake time could win that 6% at most, which would not meet the aim. It is a cache that every interrupt and timer would have to keep true, and a stale entry would change a guest's future. So it was not built.
The second idle CPU costs 20 µs of the host's time for each guest second.

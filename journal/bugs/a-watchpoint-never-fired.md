# A hardware watchpoint never fired

**The amd64 machine kept the values of its debug registers and never trapped. So gdb's `watch` let a program run to its end, as though the variable had not changed. From machine version 6 they trap.**

## The choice
Linux cannot be told that a processor has no debug registers, so refusing them was not possible. They had to work.

Teaching the translator about them would have put a check in every access, or another mode in every translation. Instead a machine is interpreted while `dr7` enables anything,
which Linux does only while the debugged process runs. The interpreter already reaches memory through a `Bus`, so [a second bus](../../src/machine/x86/system/breakpoints.h) is put in between for that time.
A machine with no breakpoint pays for two tests at the start of each run, and nothing for each instruction.

## Two traps
- Every page fault pushes the resume flag, and so every return from one would set it. That instruction would then be interpreted, and the translator entered in the middle of a trace.
  The flag matters only at a breakpoint, so `iret` sets it only there.
- A run may be cut in the middle of a `rep`, which must not meet its own breakpoint again. The resume flag stays set until the `rep` ends, as on a real processor, so no new state is needed.

## What it costs while in use
A Perl loop with a watchpoint elsewhere took the host 15 s in place of 0.5 to 0.9, on a crowded machine. Loops that stayed on a watched page, or on a breakpoint's, cost 49 to 115 ns for each cycle.
That is far over [what a guest may cost](../slow-loops.md), so each such access or instruction now stalls the guest for 16 cycles. Those loops then cost 4 to 6 ns.

CRIU, which had hung, dumps and restores a process.

## The tests
[breakpoints_test.cc](../../src/machine/tests/x86/breakpoints_test.cc) runs its cases interpreted and translated, and five of them also saved and loaded after every cycle.
`fuzz-x86` sets breakpoints in one program of eight. `test_amd64.py` has Linux count a watchpoint's hits.

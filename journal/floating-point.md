# Floating point that is the same on every host

A sibling may run on another host than its parent, and a replay on a third. So a floating-point
result, and the flags that it raises, must not depend on the host's processor. x86 cannot simply be
handed the instruction. It lacks RISC-V's fifth rounding mode, keeps the payloads of NaNs where
RISC-V gives one canonical NaN, and returns other values from a conversion that overflows.

## Options

**Berkeley SoftFloat** is the usual answer, and we would have taken it. Debian does not package it,
and we vendor nothing.

**The host's unit, with its control register** set before each operation and its flags read after.
We did not build this. It would still need a second implementation for the fifth mode, and a fix for
each of the other differences.

**Integers only.** One type holds a sign, an exponent and a 128-bit significand. Sum, product,
quotient and root are exact on it, but for one sticky bit, and a single function rounds it into
either format. That is `float/exact.h`, in under 200 lines for both precisions. It is slow.

**Integers, unless the host's answer cannot be wrong.** IEEE 754 fixes the value of a result that is
rounded to nearest. If that value is normal and above the smallest normal number, the only flag that
the operation can have raised is inexact. That flag is sticky, and programs hardly ever clear it, so
once it is set we need not learn whether this operation would have set it. We never touch the host's
control register.

Nanoseconds for one double-precision operation (`experiments/float_paths.cc`; best of 200 rounds, on
a busy machine):

| | integers | host's unit |
|---|---|---|
| add | 54.5 | 1.4 |
| multiply | 27.2 | 1.5 |
| divide | 39.3 | 1.4 |
| square root | 163.7 | 2.0 |
| multiply-add | 54.3 | 3.6 |

We chose the last. The translator writes the same test out inline.

## What is easy to get wrong

The smallest normal number itself must take the slow path. A tiny result can round up to it, and
then underflow is raised or not according to bits that the host has thrown away. We planted `>=` for
`>` there, and the comparison with QEMU caught it; so it did tininess judged before rounding, and a
lost sticky bit in a sum.

## What it costs

Results that are zero or subnormal, other rounding modes, and a program that keeps clearing its
flags all pay the first column. The fast path assumes that nothing in our process changes the host's
rounding mode or turns on flush-to-zero.

The integer path was later [rewritten on 64 bits](slow-loops.md), which made it three to ten times as fast.

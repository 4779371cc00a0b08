# A faster x87

Programs that use `long double` ran 46 to 600 times slower than on the host. Two changes make them two to four times faster, with the same digests.
They still miss the goal of ten times, which needs x87 instructions in translated code.

## The two costs

1. Each instruction moved the whole unit into the host's and out again, which takes 130 ns. Now the common ones load only `st(0)` and the register that they name.
   The old route remains for unmasked exceptions, stack faults and rare instructions, and a test compares the two on 300,000 random states.
2. Each instruction is followed by 16 idle cycles, and beginning that stall ended the run: out of translated code, through the board's loop, and back in.
   Now a stall that ends well before the run's limit passes in place.

These are the engine's CPU seconds in a fork of `minimal`, in the testing build, twice each. The two builds ran at once on a crowded AMD EPYC.

| | before | after | on the host |
|---|---|---|---|
| A loop of five million divisions and products | 13.7, 14.1 | 4.7, 3.3 | 0.04 |
| `seq 0 0.5 50000` | 1.55, 1.68 | 0.68, 0.65 | under 0.06 |
| `sort -g` of those lines | 7.9, 6.7 | 2.9, 3.8 | 0.26 |

For `sort`, the first change alone gave 6.6 s, where the unchanged build took 8.0 to 8.9 a minute earlier. The second alone gave 8.4 to 9.4, but in a mode that also scrambles each result, so it says little.

## A wrong digest on the way

With the second change, `sort` gave the right output and another digest than the interpreter's. The pins and every test of the translator passed.
A trace checks once that there is time for all of its blocks, and the later blocks then pay without looking. I had left time only for the rest of the stalled instruction's own block.
So a trace could run past a timer's instant, and the interrupt came late. The stall now leaves time for the longest trace.

I found it only because the benchmark printed digests beside its times. My first test of it passed too, since each of its blocks began with an x87 instruction, which stopped the trace in time.

## What is left

An instruction still costs about 100 ns on that machine: a call out of translated code, a look in the cache of decoded blocks, and two loads and stores of 80 bits.
Keeping the stack in the host's unit along a trace would remove nearly all of that. No step's profile shows x87 code, so I stopped here.

# A faster CPU

**Decision:** `cpu_speed` sets a cluster's CPUs to 1, 2, 3 or 4 GHz, from machine version 4. The default stays at 1 GHz.
**At 4 GHz a rollout costs the host 7% less when live and 13% less when stepped**, which is about what our runs differ by.
**But one spinning container then holds a live cluster to 0.56 of wall pace** (0.93 at 2 GHz), where at 1 GHz it keeps up.

A guest at 1 GHz is slow by its own clock, and software with timeouts notices. We also hoped for a saving: a command that takes
less guest time leaves the other members less time to idle in.

## How it works

The hart counts cycles, one for each instruction, and its `time` register shows them. The device tree tells Linux their frequency. Only
[`Machine`](../src/machine/machine.cc), and the stamp on an outgoing frame, convert between cycles and the cluster's nanoseconds. So the interpreter
and the translator did not change, and cost no more. Stalls and devices' work are in cycles too, so a guest's hold on a host thread stays in proportion to its instructions.

We chose by argument, and built only this. The alternative keeps `time` in nanoseconds, and has each instruction take a fraction of one. Every read of the clock
and every deadline in translated code would then divide, for the sake of speeds such as 2.5 GHz that nobody has asked for.

The limit is 4 GHz because Linux reads the frequency from 32 bits. The cycles must not overflow either, so a cluster's time ends after 146 years divided by its speed.

The speed is in each machine's saved registers, so cuts, checkpoints and exports carry it, and a digest covers it. An older host refuses version 4 by name,
and a fleet that still has such a host refuses to create a faster cluster.

## What it costs

[`experiments/cpu_speeds.py`](experiments/cpu_speeds.py) forks one swarm at a time on a real host, and reads the fork's account. The three speeds ran at once, on five shared cores.
A rollout is 30 of the operator's commands, with three seeds, and every answer was checked. Stepped ones settle for 0.5 s after each command, and live ones wait for 1 s.

| | 1 GHz | 2 GHz | 4 GHz |
|---|---|---|---|
| stepped rollout, host CPU seconds | 7.6, 7.8, 3.8 | 6.1, 8.0, 3.9 | 5.6, 7.4, 3.8 |
| … its guest seconds, of which 15 are settling | 16.8, 17.4, 16.8 | 15.9, 16.2, 15.9 | 15.5, 15.7, 15.5 |
| live rollout, host CPU seconds | 9.7, 9.8, 5.9 | 8.8, 10.0, 6.3 | 8.4, 9.2, 6.1 |
| … its pace | 1.00 | 1.00 | 1.00 |
| idle for 10 s: cores, and pace | 0.11, 1.00 | 0.12, 1.00 | 0.11, 1.00 |
| one spinning container | 0.58, 1.00 | 1.0, 0.93 | 1.0, 0.56 |
| the first 10 s of a crash loop | 0.97, 1.00 | 0.97, 0.98 | 0.93, 1.00 |

The saving that we hoped for is small, because commands were only a tenth of a rollout's guest time to begin with. Work that is driven by timers, and so
most of an idle swarm, costs the same at any speed. So does a crash loop, which waits five seconds between restarts.
The first seed gained most, but the 1 GHz root had taken 74 guest seconds to become ready against 12 and 8, so its forks met Go's two-minute collections at other moments.

A thread of this host ran the spinning shell at under 2.3 billion instructions a second, and runs Docker at about one. A guest that believes in more than its host can give
falls behind whenever it is busy. That is noise in a reward, so the default stays. Use a higher speed on a stepped clock, or for software that fails at 1 GHz.

# The baselines

The tag `round-1` is commit 2e434e9: the whole system, exact under every fault that was tried, and before the work on long life
and on load. Upgrades are tested against it, and capacity is compared with it. `bench/training.py` and `bench/capacity.py` run with its
client too, so both commits get the same load.

The tag `baseline` is commit c80d046, the first that did the whole job: `make demo` forks a running
five-machine Swarm into 48, runs a rollout in each, keeps two, and forks a winner again. The demo first
ran to its end at 2bed7f3, but printed a wrong figure for the memory shared, so we tagged the correction.

It is not a naive starting point. It already has the translator, the page trees and the durable journal,
so a comparison with it shows what the later work cost or gained, and not what those ideas are worth.
For that, see the interpreter and QEMU in [docs/performance.md](../docs/performance.md).

## Its figures

`taskset -c 0-15 build/bin/python bench/forks.py idle --forks 334`, three times on an otherwise idle
machine, by turns with 88074f9. Milliseconds, one figure for each run; no fork was refused or wrong.

| | baseline | 88074f9 |
|---|---|---|
| ready, p50 | 5.5, 5.8, 5.8 | 5.6, 6.0, 6.0 |
| ready, p99 | 22.1, 26.0, 21.8 | 18.2, 36.4, 34.8 |
| ready, max | 33, 56, 38 | 78, 74, 78 |
| usable, p50 | 118, 126, 127 | 87, 93, 95 |
| usable, p99 | 185, 190, 216 | 200, 199, 198 |
| the parent's pause, p99 | 0.14, 0.31, 0.15 | 0.15, 0.19, 0.17 |
| a command in the parent, p99 | 60, 81, 67 | 98, 119, 116 |
| peak resident MiB | 3,253, 2,992, 2,818 | 2,484, 2,494, 2,435 |

Since the baseline, a typical fork became usable a quarter sooner, in less memory. But the tail of
*ready* grew, and so did that of a command in the parent. We have not found out why. Each p99 is only the
fourth slowest of its run, but the maxima agree with them.

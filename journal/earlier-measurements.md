# Measurements of 3105860 and earlier

These are the figures of earlier builds against the goals of their day, from before each result waited for a digest.
[docs/performance.md](../docs/performance.md) has the definitions and today's figures.

## One host against its goals

[These runs](../bench/results/one-host-goals.txt) took turns with the tag `round-1` on 16 of a quiet machine's 32 AMD EPYC cores. Forks and refusals had the machine to themselves. During the
other runs, a second benchmark had the other 16 cores. No command failed or gave a wrong answer. *n* counts runs, `round-1`'s first.

| goal | `round-1` | now | n | commit | |
|---|---|---|---|---|---|
| [capacity](#good-rollouts) on the light load, 1.5 times | 95% good at 960 an hour, and 31 to 76% at 1,200 to 2,040. Once, earlier, 97% at 1,920. | **just under 2,880**: 100, 88 and 96% good there, which is 94% in all. No lower rate was run. | 5; 5 | 04286f4, 310820e | met: 3 times by these runs, and just under 1.5 against `round-1`'s best |
| … on the mixed load | 94% at 480, and never 95%. Once, earlier, 92% at 1,440. | **about 1,440**: 100% there, and 86 and 92% at 1,680 | 3; 3 | 04286f4 | met, by one run at that rate |
| … with `idle=` and `best`, 2 times | | light, `idle=30`: 99.6% at **3,360**, the only rate tried. With `idle=10`, 89% at 2,880, and 97% of the mixed load at 1,440. | 3 | 310820e, 04286f4 | met by these runs, but 1.75 times `round-1`'s best. With `idle=10`, [thinking stops clocks](good-rollouts.md#what-we-changed-after-trying-it). |
| refusals under 1% below capacity | never refuses | light, at 2,880: 0, 13 and 4%. None in the 2 runs of the mixed load at 1,440. | 5 | 04286f4, 310820e | **not shown**: no lower rate was run. A burst [outlasts a `wait` of 30 s](admitting-stepped-groups.md#refusals-on-the-mixed-load). |
| stepped, settled and scored, 5 times the old live figure | | about 2,500 an hour on 8 cores, [earlier](../bench/results/lag-and-stepped-admission.txt) | 2 | | **missed**, and not run again: [guests take four fifths of the CPU time](admitting-stepped-groups.md#where-a-rollouts-cpu-time-goes) |
| twice the capacity for 5 minutes: 90% of capacity good | | offered 5,760 an hour, 3,250 good rollouts an hour ended within those minutes | 1 | 310820e | met |
| … a refusal within 20 ms | | p99 13 ms, of 150 | 1 | 310820e | met |
| … normal again within 30 s | | the last refusal after 21 s, and the last wait ended after 29.5 | 1 | 310820e | met narrowly; 55 s in [an earlier run](../bench/results/lag-and-stepped-admission.txt) on 8 cores |
| spread of pace in a group, p99 0.05 | 0.16 to 0.71 | a run's widest: 0.01 to 0.04 up to capacity, and 0.02 to **0.08** beyond. Clocks that `idle=` stops make it 0.07 to 0.39. | 8; 9 | 04286f4, 310820e | met up to capacity; **missed** in three runs of five [beyond](lag-and-rank.md) |
| neighbours of a hostile guest: pace 0.9 in every 2 s; command p99 within 2 times | [0.04 and 25 times](#beside-a-hostile-guest), earlier, on 4 threads | 0.98 or more; 1.24 times at most, on 8 threads | 1, of 2 rounds | 310820e | met, except within a neighbour's own job: 0.84 to 0.91, and 0.87 with no attack |
| 48-way *usable* p99, 100 ms on an idle host | 166, 162, 143 ms | **135, 126, 125 ms**. Later, on another machine and not by turns: 108, 113, 113. | 3; 3 and 3, of 300 forks | 04286f4, cd4b8dd | **missed**: in a slow fork, every copy also runs [what the guests were doing at the cut](first-commands.md#the-problem) |
| … 200 ms at 80% of capacity | 138 ms, at 960 an hour | 105, 122 ms, at 2,300 | 1; 2, of 100 | 310820e | met. The parent's own command took up to 0.95 s. |
| 48-way *ready* p99, 20 ms: idle; under that load | 12 to 16; 11 ms | 11 to 12; 16 ms | as above | | met |
| … in a storm, with the copies running | 305 ms | **349, 118, 152 ms**; medians of 7 to 8 | 1; 3, of 200 | 310820e | **missed**: nearly all is the wait for the parent's machines to reach one instant, [for want of a CPU or of spilled pages](first-commands.md#the-storm-that-did-not-finish) |
| … while spilling | | **44 ms** of 272 forks, during the rollouts of the 1,500 clusters below, on 32 busy cores; 34 ms when it made no room | 1 | cd4b8dd | **missed**, mostly even without spilling. We did not trace it; see [the slowest forks](the-slowest-forks.md). |
| 60 live clusters in 16 GiB | [23.8 GiB](#density), earlier | 15.0 GiB over 300 s, at a pace of 0.999, with no page evicted | 1 | 310820e | met |
| 1,500 stepped clusters in 64 GiB, answering in 1 s at p99 | [600](#density), earlier | 1,500 in 62.5 GiB, and 10.6 GiB of disk. Of 300 drawn at random: p99 0.52 s, and 0.71 with cold files; the slowest 0.73. | 1 | cd4b8dd | met, but on all 32 cores |
| one crash-looping cluster is live | pace 0.975, on 1.7 cores | 0.995, on 1.1 cores | 1; 1 | 310820e | met |

The idle forks found a fault. At 04286f4 and 310820e they peaked at 7 to 11 GiB, against `round-1`'s 3.3 to 3.5, because pruned clusters were freed more slowly than new ones were made. Since b8fb566 they peak at 2.7 GiB.

## Good rollouts

    taskset -c 0-15 build/bin/python bench/training.py --load light --group 8 --wait 30 --seconds 240 --linger 150 --memory 48GiB --seed 22 --rate 2880

A rollout is [good](good-rollouts.md) if every answer was right and its pace was 0.95 or better. **Capacity** is the highest rate at which 95% of those offered are good.
Each row is one run, of 4 to 28 groups of 8.

| load | commit | seed | offered an hour | good | refused | wait: p50, max | widest spread of pace | command p99 | usable p50 |
|---|---|---|---|---|---|---|---|---|---|
| light | `round-1` | 25 | 960 | **95%** |  |  | 0.16 | 1.4 s | 63 ms |
| light | `round-1` | 24 | 1,200 | 31% |  |  | 0.70 | 1.5 s | 67 ms |
| light | `round-1` | 23 | 1,560 | 54% |  |  | 0.56 | 1.2 s | 54 ms |
| light | `round-1` | 22 | 1,800 | 76% |  |  | 0.37 | 1.4 s | 57 ms |
| light | `round-1` | 21 | 2,040 | 46% |  |  | 0.63 | 1.5 s | 53 ms |
| light | 04286f4 | 22 | 2,880 | **100%** | none | 0, 11 s | 0.01 | 0.8 s | 39 ms |
| light | 310820e | 24 | 2,880 | 88% | 13% | 0, 28 s | 0.04 | 3.1 s | 44 ms |
| light | 310820e | 25 | 2,880 | **96%** | 4% | 0, 21 s | 0.04 | 1.1 s | 41 ms |
| light | 04286f4 | 21 | 3,120 | 92% | 8% | 1, 28 s | 0.08 | 1.1 s | 38 ms |
| light | 04286f4 | 23 | 3,120 | 92% | 8% | 0, 29 s | 0.02 | 2.3 s | 38 ms |
| mixed | `round-1` | 23 | 480 | 94% |  |  | 0.16 | 1.4 s | 77 ms |
| mixed | `round-1` | 22 | 720 | 67% |  |  | 0.16 | 2.4 s | 79 ms |
| mixed | `round-1` | 21 | 960 | 47% |  |  | 0.66 | 2.4 s | 69 ms |
| mixed | 04286f4 | 22 | 1,440 | **100%** | none | 0, 17 s | 0.02 | 3.0 s | 32 ms |
| mixed | 04286f4 | 21 | 1,680 | 86% | 14% | 1, 19 s | 0.04 | 3.3 s | 39 ms |
| mixed | 04286f4 | 23 | 1,680 | 92% | 7% | 0, 2 s | 0.06 | 1.6 s | 36 ms |
| light, `idle=10`, `best` | 04286f4 | 23 | 2,880 | 89% | 4% | 0, 28 s | 0.39 | 2.0 s | 38 ms |
| light, `idle=30`, `best` | 310820e | 25 | 3,360 | **99.6%** | none | 0, 25 s | 0.07 | 0.9 s | 40 ms |
| mixed, `idle=10`, `best` | 04286f4 | 23 | 1,440 | **97%** | none | 0, 16 s | 0.10 | 3.0 s | 36 ms |

**Runs this short only bracket a capacity.** One group is 4 to 25% of a run, and the seed decides how arrivals bunch. `round-1` admits a whole burst and falls behind, so its share depends more on the seed
than on the rate: with [seed 11](../bench/results/capacity.txt), on another machine, it made 97% good at 1,920. Now a burst waits or is refused, and without `idle=`, 1,222 of the 1,224 rollouts that were admitted were good.
Part of the gain is a [cheaper Swarm](fewer-guest-instructions.md).

Every mixed run but the one at 480 had a crash-looping group. `round-1` made none of those 16 rollouts good. Now one such group of four was refused, and 23 of the other 24 rollouts were good.
In the runs of `round-1` with seed 22, the machine's own host was busy, and kept it waiting for 4% of its CPU time.

## Round 1's goals on one host

Unless they name a later commit, the figures from here on are of the tag `round-1` or earlier, and three of them flatter it:

- *Usable* was one command, the same in every copy. The benchmarks now echo a token that is different in each.
- The parent's **pause** was the cut alone. It left out the wait for the parent's members to reach one instant. `parent_pause` now includes that.
- A rollout counted as finished whatever its pace, and its guests did light work.

Most one-host figures are [from three virtual machines](../bench/results/sixteen-cores.txt) of 32 AMD EPYC cores
and 125 GiB, with Debian 12 and no hardware virtualization. **C** ran the latest code, 28f26a3. What we did not measure
again there is from **A**, at 36ebc9e, or **B**, at 9d8feed. Their hosts have other tenants, and one program's speed
varies by up to two times between such machines, so compare only what ran together. "8 cores" means one of
[these hosts](#real-fleets).

| goal | measured | where | |
|---|---|---|---|
| 48-way ready, p99 under 20 ms | 10.8, 12.2 and 13.0 ms | C | met |
| … at most 5 ms over [the baseline's](baseline.md) | that had 14.0 to 15.1 ms | C | met |
| … under training load | 18.5, 19.4 and 20.3 ms | 8 cores, 60039ac | **at the line** |
| … in a write storm, with the copies paused | 18.0 ms; earlier 14.8, 17.3 and 39.2 | C; B | **missed** in one run of four |
| … with the copies storming too | 30 and 33 ms | 8 cores, earlier code | **missed** |
| … while spilling, at most 5 ms more than without | 9 ms more, twice | 8 cores, f45c4df | **missed** |
| 48-way usable, p99 under 200 ms on 16 cores | 109, 117 and 118 ms | C | met |
| … 25 times faster than QEMU | 113 times: our p99 against its best | B | met |
| the parent's pause, p99 under 2 ms | 0.3 ms idle, and 0.8 in a storm, for the cut alone | C | [met when idle](../bench/results/one-host-goals.txt); **missed** in a storm |
| a command's round trip, p50 under 10 ms | 6.6 to 9.6 ms | B | met |
| `docker node ls` in a fresh fork, 10 times faster than QEMU | 12 to 16 times | A, B | met |
| `docker run` in a fresh fork, likewise | 6.6 to 9.9 times; 13 | A; B | **missed** in three runs of four |
| compute 1.5 times faster than QEMU: Python, floating point | 2.6 to 4.7 times, and 1.6 to 3.0 | A, B | met |
| … xz, SHA-256 | 1.3 to 2.9 times, and 1.4 to 2.0 | A, B | met in five runs of six |
| boot and `docker run` no slower than QEMU | 4 and 5 times faster | B | met |
| 200 million instructions a second in boot | 565 to 887 million | A, B | met |
| cloning a machine in under 100 µs | 2 to 9 µs; at worst 65 | A, B | met |
| an idle machine under 350 MiB | 377 MiB with Docker and etcd running | A, B | **missed** |
| 60 live clusters on 16 cores, within 32 GiB | 23.8 GiB in 300 s | C | met |
| … at 0.95 of wall pace | 1.0; the slowest cluster 0.997 | C | met |
| 600 stepped clusters in 64 GiB | 59.3 GiB, and 20 GiB of disk | C | met |
| … each answering in 1 s | 595 did; the slowest took 1.18 s | C | **missed**, narrowly |
| files and ports at 20 MB/s | 30 to 55 MB/s | B | met; [**missed** into a fleet](#transfers) |
| generation 500 within 1.2 times generation 1 | ready 1.01 times, a command 0.93 | before A | met |
| serving within 2 s of a restart | 0.23 s at worst | before A | met |
| `make demo` in under 10 minutes; again in under 1 | see [the demo](../docs/performance.md#the-demo) | | met |

## Forking

    taskset -c 0-15 build/bin/python bench/forks.py idle --forks 1000
    taskset -c 0-15 build/bench/bench-qemu-fork --forks 2 --idle 0

The parent and its copies are running, and no fork was refused. On C, this code and the baseline took turns with
nothing else running. On B, we followed QEMU on the same 16 cores, while [60 live clusters](#density) had the others.

| ms | n | ready p50 | p99 | max | usable p50 | p99 | max | pause p99 |
|---|---|---|---|---|---|---|---|---|
| **C** | 1,000 | 4.8 | 12.2 | 21 | 80 | 117 | 129 | 0.27 |
| | 1,000 | 4.6 | 10.8 | 31 | 75 | 109 | 128 | 0.28 |
| | 1,000 | 5.1 | 13.0 | 36 | 79 | 118 | 139 | 0.31 |
| C, `baseline` | 1,000 | 5.7 | 15.1 | 196 | 124 | 202 | 625 | 0.15 |
| | 1,000 | 5.4 | 14.7 | 181 | 114 | 171 | 616 | 0.14 |
| | 1,000 | 5.6 | 14.0 | 45 | 116 | 173 | 654 | 0.14 |
| B | 150 | 7.2 | 16.6 | 19 | 98 | 148 | 154 | 0.22 |
| B, QEMU | 2 | 127 | | 150 | 16,789 | | 26,255 | |

Since the baseline, a group is usable a third sooner, the slowest over four times sooner, and *ready* p99 is 2 ms lower. But the
pause is twice as long, and the host peaks at 3.6 to 4.1 GiB where it took 3.2 to 3.4. C is a fast machine: on A, *ready* p99
was 19 ms and *usable* p99 174 to 177, which was also a third less than the baseline's there.

The changes that brought [a second TLB](a-second-tlb.md) help a full host, and cost an idle one something. In
[three runs each way](../bench/results/full-host.txt), the median group was usable about 5% later (24% in the worst pair), and the
median pause went from 0.12 to 0.2 ms. C's figures include that.

QEMU's processes were started beforehand, nothing was made durable, and its parent never ran again.
Each of its copies then held 640 MiB of its own. On an earlier, quieter machine it was usable in 15 and 23 s.

### With every core busy

    build/bin/python bench/training.py --dir FLEET --group 12 --parents 2 --rate 2000 --think 2.5 --seconds 50 --seed 3 &
    build/bin/python bench/forks.py idle --dir FLEET --forks 1000 --usable-every 10

These ran on 8 cores, as root, by turns before (1b7575b) and after (60039ac) our work on
[the slowest forks](the-slowest-forks.md). The load is 60 live rollouts. Each cell is the range of three runs of 1,000.

| ms | ready p50 | p99 | max | usable p50 | p99 |
|---|---|---|---|---|---|
| idle, before | 7.2–7.8 | 17.1–22.1 | 73–113 | 146–157 | 243–267 |
| **idle, after** | 7.4–7.9 | 13.0–14.6 | 18–31 | 131–138 | 211–217 |
| under load, before | 10.8–11.3 | 27.3–28.4 | 52–74 | 132–144 | 190–278 |
| **under load, after** | 6.9–7.7 | 18.5–20.3 | 28–33 | 117–126 | **656–893** |

![The share of forks that took longer than a given time to be ready](ready-times.svg)

What is left of *ready*'s tail is a slow write to etcd. The tail of *usable* under load, of 100 samples a run, got worse.
Its slow groups came while the host's memory grew, which [only one thread could do at a time](the-slowest-forks.md#a-tail-that-got-worse).
Four can now.

### In a write storm

    taskset -c 0-15 build/bin/python bench/forks.py storm --paused --usable-every 100
    build/bin/python bench/forks.py storm --forks 200 --usable-every 1000 --gap 0.3 --memory 28GiB
    build/bin/python bench/forks.py spilling --paused --forks 300 --memory 6GiB

Every machine rewrites 2 GiB as fast as it can. With `--paused`, one copy of every hundredth fork runs and is checked.
Without it, 49 clusters want 490 GiB. B ran nothing else, and C had 60 live clusters on its other cores.
The rows with running copies are from when each round also ran two commands, and pruned its group before the next fork.

| ms | n | ready p50 | p99 | max | pause p99 | max | the parent's command: p50 | max |
|---|---|---|---|---|---|---|---|---|
| copies paused, on C | 1,000 | 7.8 | 18.0 | 26 | 0.81 | 1.3 | 927 | 9,037 |
| copies paused, on B | 1,000 | 8.4 | **39.2** | 86 | 0.27 | 1.2 | 931 | 17,790 |
| | 1,000 | 7.1 | 14.8 | 59 | 0.26 | 1.5 | 610 | 3,670 |
| | 1,000 | 6.5 | 17.3 | 79 | 0.29 | 2.2 | 589 | 2,269 |
| copies running, on 8 cores | 200 | 15.6 | **29.9** | | | 0.25 | 68 | 12,619 |
| | 100 | 13.3 | **33.1** | | | 0.42 | 35 | 165 |

Forks stay quick, but a command may wait for gigabytes to be copied and spilled. With the copies running, two of three runs
of 200 did not finish in 240 s, and one group took over 50 s to be usable. The worst paused run was the first to touch that much
of its machine's memory; we suspect that, and have not shown it. [Cutting in a storm](cutting-in-a-storm.md) has what we tried.

Beside a hog that spilled 110 to 340 MiB/s, on two 8-core hosts at f45c4df, *ready* p99 rose from 15.2 to 24.7 ms and from
9.5 to 18.5. See [making room](making-room.md).

### Commands in a fresh fork

    taskset -c 0-15 build/bin/python bench/forks.py commands --forks 7
    build/bin/python bench/forks.py round-trip --forks 300

| seconds | C: p50 | A: p50 of each run | QEMU on A | B: p50 | QEMU on B | our slowest |
|---|---|---|---|---|---|---|
| `docker node ls` | 0.16 | 0.23, 0.25, 0.24 | 3.1 to 4.3 | 0.24 | 4.0, 5.0 | 0.56 |
| `docker run --rm web:1 true` | 0.94 | 2.16, 1.44, 1.64 | 14.2 to 15.0 | 1.30 | 17.0, 19.2 | 2.75 |

Each is a live fork of one. Ours share the host's translated code, and QEMU's start with none. The ratios above are to QEMU's
best there, but it had busy neighbours both times: on a quieter machine it took 2.4 and 9.4 s. We did not run it on C.
On 8 cores we take 0.09 to 0.13
and 0.80 to 0.99 s. The cost is the guest's own instructions ([traces and doors](traces-and-doors.md)), and `docker run`
also takes about 0.74 s of the guest's clock, which in a live cluster is never ahead of the wall.

A shell command's round trip through the Python client, on B's busy machine, had medians of 7.5, 9.4 and 8.2 ms (p99 27 to 37)
in a live copy, and 6.6, 9.6 and 6.9 ms (p99 12 to 16) in a stepped one.

### Deep lineages, and recovery

    taskset -c 16-31 build/bin/python bench/forks.py generations --forks 200 --usable-every 10
    taskset -c 16-31 build/bin/python bench/forks.py recovery

These are from an earlier commit, with a write storm on the other 16 cores. *Ready* had a p50 and p99 of 6.7 and 18.3 ms at
generation 1, and 6.8 and 16.6 at generation 500. In the worst of three `kill -9`s, the daemon served after 0.23 s, one cluster
answered after 1.9 s, and all 60 after 2.5 s. They had run one command and idled for 10 s; busier ones have more to replay.

## One machine

    build/bench/bench-machine --repeats 1 qemu translator native

Three ran at once, on B and on A, beside other benchmarks. Times are B's median and range, in seconds. Like QEMU, the translator
starts with no code.

| | Coppice | QEMU | QEMU ÷ ours, each run | the same on A | native | ours ÷ native |
|---|---|---|---|---|---|---|
| boot to Docker and etcd running | 7.5 (7.2–8.4) | 31 (29–34) | 3.8, 4.3, 4.1 | 5.5, 4.6, 6.6 | | |
| `docker run`, first | 1.9 (1.4–1.9) | 10.1 (9.0–11.8) | 4.8, 5.3, 8.3 | 8.5, 4.4, 7.8 | | |
| xz of 2 MB | 3.7 (3.6–4.0) | 9.1 (8.8–10.7) | 2.5, 2.2, 2.9 | **1.3**, 1.7, 1.9 | 1.15 | 3.2 |
| a Python loop | 1.9 (1.9–3.0) | 9.1 (8.0–9.4) | 4.7, 4.3, 3.1 | 2.6, 2.8, 4.5 | 0.35 | 5.5 |
| SHA-256 of 64 MiB | 2.5 (2.3–2.8) | 4.4 (4.2–4.4) | 1.7, 1.9, 1.6 | **1.4**, 1.7, 2.0 | 0.33 | 7.4 |
| floating point (n-body) | 1.4 (1.4–1.4) | 3.7 (2.2–4.2) | 3.0, 2.7, 1.6 | 2.6, 2.5, 2.7 | 0.066 | 21 |
| 500 processes | 1.2 (1.1–1.2) | 5.9 (5.1–5.9) | 4.9, 5.1, 4.4 | 4.6, 6.3, 7.6 | 0.35 | 3.4 |

*Native* is the host's own builds of those programs, and its xz compresses a different file, so that ratio is rough.
[Earlier runs](../bench/results/machine-traces.txt), on an overloaded Xeon, gave 0.8 to 1.8 times for SHA-256.
An idle machine holds 377 MiB, against QEMU's 772. Of those, 147 are shared with the image, and 86 MiB of translated code come
on top, once a host.

A whole boot of the Swarm ended in the same digest on the translator and on the interpreter, and so did a `docker run` after it.

## Density

    taskset -c 0-15 build/bin/python bench/density.py live --seed 1

Sixty live clusters, each doing a different rollout. The other 16 cores ran QEMU and other benchmarks on B, and a write storm for
the first quarter of the run on C.

| | cores a cluster | pace: median | slowest | peak GiB |
|---|---|---|---|---|
| **16 cores of C, 300 s** | 0.18 | 1.0 | 0.997 | 23.8 |
| 16 cores of B, 300 s, two runs | 0.22, 0.21 | 0.994, 0.997 | 0.953, 0.978 | 23.8, 23.0 |
| 8 cores at 2550aca, 65 s, [three runs](../bench/results/full-host.txt) | 0.14, 0.16, 0.16 | 0.96, 0.91, 0.84 | 0.66, 0.17, 0.15 | |
| three hosts of 8 cores, earlier code, 90 s | 0.09, 0.14, 0.14 | 1.0, 0.95, 0.96 | 0.99, 0.67, 0.69 | 18 |
| the same for 150 s, beside thirty busy hosts | 0.12, 0.15, 0.17 | 0.99, 0.90, 0.76 | 0.95, 0.48, 0.39 | 21 |

On B and C, none of 6,095 commands failed or gave a wrong answer, and nothing was evicted. So 16 cores keep 60 clusters live, and 8 do
only on a fast host. [The journal](traces-and-doors.md) says where the time goes.

When 8 cores are not enough, [the clusters that have gone unused longest fall behind first](who-falls-behind.md). In
[three runs each way](../bench/results/full-host.txt) of an overloaded host, that took the median pace of clusters in a rollout from
0.16–0.28 to 0.71–0.79, and the mean of all clusters from 0.53–0.60 to 0.43–0.48. A cluster still costs 0.12 to 0.16 of a core.

    build/bin/python bench/density.py stepped --clusters 600 --group 32 --memory 64GiB --seed 1

Each stepped cluster does a different rollout, and all are kept. Then each is asked `docker node ls`, one at a time, and the
kernel's cache of the store is dropped halfway. Each row is [one run](../bench/results/stepped-clusters.txt), and every answer was right.

| | peak GiB | GiB on disk | seconds to answer: p50, max | from the disk | over 1 s |
|---|---|---|---|---|---|
| **600 in 64 GiB, on all 32 cores of C** | 59.3 | 20 | 0.33, 1.18 | 0.41, 1.07 | **5** |
| 262 in 28 GiB, on 8 cores, at 412d36a | 26.4 | 10 | 0.26, 0.87 | 0.29, 0.80 | 0 |

A cold cluster fetches about 150 MiB, in bulk, on idle cores, so a busy host would answer later. During the 600 rollouts, 32 at a
time, a command took 0.16 s at the median, 2.9 s at p99 and 26 s at worst. C has memory beyond the budget, in which the kernel
caches the store; the 8-core host has almost none. [The journal](six-hundred-stepped-clusters.md) has what we tried.

Those runs were made before resting clusters were [compressed in RAM](compressed-ram.md). Since then, in
[one run](../bench/results/compressed-clusters.txt) on four cores of a busy machine, 375 fitted in 16 GiB with no page evicted, and the slowest
answered in 0.76 s. [The full size](#one-host-against-its-goals) is:

    build/bin/python bench/density.py stepped --clusters 1500 --group 32 --memory 64GiB --seed 1 --timed-fork 48 --asked 300

In round 1, a live Swarm's cost depended on what it ran as follows. Later builds execute 5 to 30% fewer instructions.

| | idle | a command every 2.5 s | health checks, or 8 requests a second | a crash-looping service |
|---|---|---|---|---|
| host cores | 0.07 to 0.12 | 0.10 to 0.22 | 0.23 to 0.41 | 1.7 |

## Transfers

`bench/transfers.py` moves 100 MB of new random data into and out of a live fork, and checks its SHA-256. These are MB/s from the
command line and from Python.

| | file in | file out | port in | port out |
|---|---|---|---|---|
| one host, on B: medians of three | 55, 52 | 35, 44 | 37, 31 | 33, 30 |
| [four real hosts](#real-fleets), with one member of etcd: one round | 28, 26 | 46, 33 | **19.4, 19.5** | 36, 31 |
| three hosts on one overloaded machine: one round | 20, **17** | 44, 28 | **14, 13** | 40, 37 |

What goes into a fleet is stored on three hosts and journalled before the next piece is sent. Larger pieces took files from 10 MB/s
to these figures.

## Real fleets

Hosts here are separate virtual machines of 8 AMD EPYC cores and 32 GiB, with a budget of 28 GiB: half the
memory that we aim at. Their traffic goes through tunnels that use those cores, with a round trip of 1 to
2 ms. They ran the package of [deployment.md](../docs/deployment.md). **Each figure is from one run.** A stepped swarm that
was given the same three commands and 20 s ended in the same digest on one of them and on an Intel Xeon.

### A fleet against its goals

    training.py --load mixed --rate 22000 --seconds 1800 --linger 150 --wait 30 --idle 10 --best --processes 3 --seed 511
    training.py --load light --rate 21500 --seconds 1200 --linger 120 --wait 30 --processes 4 --seed 521

Thirty hosts ran b8fb566, with groups of 48 and with etcd on three small machines of its own. We destroyed one host in the mixed run, when the fleet held 612 clusters. **Three more vanished** in the
three minutes before that, and two in the light run, for reasons that we could not see. None of 640,381 commands failed or gave a wrong answer. Times of forks leave out the `wait` for room, and the five that were refused.

| goal | [mixed](../bench/results/fleet/mixed-thirty-hosts.json), 30 minutes | [light](../bench/results/fleet/light-thirty-hosts.json), 20 minutes | |
|---|---|---|---|
| good rollouts an hour, 95% of those offered: 10,000 mixed, 20,000 light | 18,684, which is **85%** | **20,796, which is 97.6%** | light met; mixed **not shown** |
| … refused; waited over 1 s | 2.2%; 25 forks of 223, up to 26 s | none; none of 148 | |
| *ready*, p99 50 ms: p50, p99, max | 49 ms, 1.2 s, 34 s | 67 ms, 351 ms, 4.0 s | **missed** |
| … the slowest in the minute after each loss | 62, 60, 901 ms and 34 s | 117 ms | **missed** |
| *usable*, p50 200 and p99 500 ms | 362 ms, 4.5 s | 418 ms, 2.4 s | **missed** |
| a first `docker node ls`: p50, p99 | 1.8, 19 s | 2.4, 13 s | |
| a command's p99, within twice an idle host's | 3.8 s against 3.2; the slowest 261 s | 4.3 s against 0.64; the slowest 340 s | mixed met; light **missed** |
| spread of pace in a group, p99 0.05: p50, p99 | 0.20, 0.84 | 0.05, 0.66 | **missed** |
| lost hosts' clusters answer, median 7 s and last 15 s | 8.0 s and 28 s, of 64 | 9.7 s and 30 s, of 57 | **missed**; 21 and 49 s in round 1 |
| MiB between hosts a rollout, half of round 1's | 65, against 269 | 31, against 63 | probably met: round 1 was not run on these very loads |
| CPU by each host's own kernel, over the run; its most memory | 66 to 76%; 10 to 23 GiB | 63 to 85%; 17 to 27 GiB | |
| from outside, the median machine's CPU; its memory with page cache | 90, 96, 97%; 35, 43, 58%, in three looks near peaks | 80, 91%; 58, 75%, in two | |

![Rollouts, clusters, fork times and guest pace over the mixed run](mixed-thirty-hosts.svg)

The mixed run was above this fleet's capacity at its peaks, and we did not run a lower rate to its end. Its 14.6% that were not good are 5.6% whose own thinking outlasted `idle=10`, 3.5% crash loops,
2.2% refused, and 3.3% others. The first kind [cannot be good on any fleet](thirty-hosts-against-their-goals.md), which has the causes of the other misses too.

| shorter runs, on the hosts that were left | measured | |
|---|---|---|
| [twice that light rate](../bench/results/fleet/overload-28-hosts.json) for 5 minutes, then 10,000 an hour, on 28 hosts | 22,300 good rollouts an hour ended within those minutes, and 71% of all offered were good. 19% were refused, the last 16 s after the change. *Ready* p50 was 216 ms and *usable* 602. Three hosts vanished, and their 245 clusters answered after 14 s at the median and **148 s** at worst. | no collapse, and no wrong answer |
| [stepped, settled and scored](../bench/results/fleet/stepped-25-hosts.json), aiming for 60,000 an hour, on 25 hosts for 200 s | Of 44,900 an hour, none was refused, and 94% had finished 70 s after the last arrival, when we stopped. *Ready* p50 and max were 60 and 274 ms, *usable* 406 and 1,015, and a command's p99 1.7 s. One host vanished. | tails **missed**; no other rate tried |
| inherited data, 70% of the link | From disk, 91 and 93 MB/s with `dd`, between two hosts whose link carried 95. Memory took as long. Links between other pairs carried 207 to 281 MB/s, where [CPU time would be the limit](reading-at-link-speed.md). | met on that link |
| 120 hosts of 2 cores | | not run |

### Round 1's goals

The rest of this section is of `round-1` or earlier, unless a row names a later commit.

| goal | measured | |
|---|---|---|
| a fork over four hosts, 1 GiB from its environment: ready p99 under 200 ms | 22 ms | met |
| a killed host's clusters answer within 30 s | at the peak of thirty: 21 s at the median, and 49 s for the last of 51 | **missed** |
| … and other forks' p99 stays within 1.5 times | 36 ms, against 37 before | met |
| thirty hosts: 20,000 finished rollouts an hour for 30 minutes | 18,900 over a run of 16 minutes; 20,196 over 30, at an earlier commit | **missed** at this commit |
| … ready p99 under 200 ms, refusals under 1% | 77 ms (n = 109), with usable p99 5.1 s; no refusal | met |
| … 1,800 live clusters at the peak | 2,432 ran, and at most 1,377 were live | **missed** |
| short rollouts: 200,000 an hour with that p99 | earlier: 199,000 and 118 ms on a warm fleet; 202,000 and 705 ms on a new one | met when warm; usable p99 14 s |

### Thirty hosts

    bin/python share/coppice/bench/training.py --rate 22000 --seconds 930 --linger 45 --think 2.5 --processes 4 --seed 1310718199 --json
    bin/python share/coppice/bench/failover.py --dir FLEET --clusters 0 --age 45 --forks-a-second 1

At 46560b0, on a new fleet, steps arrived for 15.5 minutes, which was all the time that we had on these machines. A host was killed
after eleven minutes (the dashed line), and stayed down. 5,125 rollouts finished, 107 were still going when we stopped, and none of
180,988 commands failed or gave a wrong answer. From the fourth minute on, 21,400 finished an hour; over the whole run, 18,900.

![Rollouts, clusters, fork times and guest pace over the run](thirty-hosts.svg)

| | n | p50 | p99 | max |
|---|---|---|---|---|
| ready | 109 | 20 ms | 77 ms | 115 ms |
| usable | 109 | 0.91 s | 5.1 s | 6.2 s |
| the parent's pause | 109 | 0.39 ms | 1.0 ms | 1.2 ms |
| a command | 180,988 | 101 ms | 1.5 s | 33 s |
| a rollout's pace | 5,125 | 1.0 | 0.26 or better | |

**Up to about 1,500 clusters, or 50 a host, nine in ten are live. That was some 15,000 rollouts an hour.** Beyond it the fleet is overloaded, and
[favours the clusters that are in use](who-falls-behind.md): with 2,432, on 29 hosts, the median rollout had a pace of 0.73, and only 490
clusters were live. Hosts reached their memory budget, and *usable* rose from under a second to four.

The same arrivals ran for 35 minutes at 3bbe374. All 12,240 rollouts were right, 20,196 finished an hour, and *ready* p99 was 178 ms. But its
backlog grew to 3,344 clusters, with a median pace of 0.07, *usable* p99 of 13 s and a command's p99 of 29 s. We cannot say that the later commit would
not also sink in 35 minutes. These are the first 15.5 minutes of each, on different machines; medians are over periods of 10 s.

| | finished | most clusters | rollouts' pace | slowest ready | usable: median, slowest | a command's p99: median, worst |
|---|---|---|---|---|---|---|
| 3bbe374 | 4,585 | 2,721 | 0.25 | 573 ms | 2.6, 15.1 s | 7.5, 33 s |
| **46560b0** | 4,926 | 2,432 | 1.0 | 115 ms | 0.76, 6.2 s | 1.1, 3.7 s |

From outside, in two looks that took in ten other machines too, the median machine was at 93 and 90% of its cores, and the busiest at 100 and 97%.
The median was at 79% of its memory in the tenth minute and 99% in the fifteenth, page cache included. We could get no outside figure for each host. By
[their own kernels](../bench/results/fleet/sixteen-minutes-hosts.txt), each used 77 to 93% of its cores, at most 26.8 GiB, and at most 7.9 GiB of disk.
Hosts sent each other 63 MiB a rollout.

### A fork that spans four hosts

    bin/python share/coppice/bench/forks.py far --spread 4 --forks 100 --fresh-every 20

| | n | ready p50, max | usable p50, max | sent by then: p50, max | usable before [whole cuts were fetched](fewer-hosts.md) |
|---|---|---|---|---|---|
| just after the parent wrote 1 GiB | 5 | 11, 20 ms | 534, 823 ms | 60, 139 MiB | 875, 1,305 ms |
| the same parent again | 95 | 11, 28 ms | 162, **1,967** ms | 9, 627 MiB | 165, 1,021 ms |

### Killing a host

    bin/python share/coppice/bench/failover.py --dir FLEET --clusters 15 --age 60

| | its clusters | adopted | answered: median, last | other forks' p99: before, during |
|---|---|---|---|---|
| one of four, before [standbys](standbys.md) | 15 | 4.8 s | 12.9, 13.6 s | 27, 31 ms |
| likewise | 60 | 5.1 s | 26, 41 s | 24, 23 ms |
| one of eight in a training run, before standbys | 53 | 5.0 s | 50, 118 s | 31, 32 ms |
| … with them | 42 | 4.9 s | 17, 36.5 s | 363, 54 ms |
| one of thirty, at 3bbe374 | 66 | | 18, 56 s | 119, 48 ms |
| **one of thirty, in the run above** | 51 | 4.9 s | 21, 49 s | 37, 36 ms |
| one of eight in a training run, with [early replays](speculative-replay.md), at 161a7eb | 33 | 4.6 s | 11.6, 40 s | 46, 31 ms (n = 2, 1) |

In a training run every core is busy, and the replays must share them. The 363 ms was a new fleet's slow start.
These runs had neither failover on suspicion nor parallel replays. [With both](parallel-replay.md#measurements), seven hosts on one machine took about 0.6 times as long as without.
[The journal](the-control-plane.md) has the control plane's figures for 30, 100 and 300 hosts on one machine.

### Short rollouts, on 4, 12 and 30 hosts

    bin/python share/coppice/bench/training.py --short --rate 205000 --seconds 940 --processes 6 --json

A rollout here is 3 to 6 commands, half a second apart. Each fleet was offered about 6,700 an hour for each host, at
3bbe374; arrivals are random, and the small fleets drew fewer. No fork was refused, and no answer was wrong.

| hosts | finished an hour | forks | ready p50, p99, max | usable p50, p99 | median pace | hosts in a group, median |
|---|---|---|---|---|---|---|
| 4, new | 20,100 | 76 | 38, 112, 112 ms | 1.6, 5.1 s | 0.18 | 3 |
| 4, nearly new, for 6 minutes at 46560b0 | 21,700 | 48 | 21, **394**, 394 ms | 0.53, 0.90 s | 1.0 | 4 |
| 12, new | 69,100 | 250 | 39, 188, 261 ms | 2.7, 9.4 s | 0.28 | 5 |
| 30, new | 201,500 | 1,099 | 45, **705**, 3,643 ms | 4.9, 19.4 s | 0.17 | 6 |
| the same 30, straight after | 199,200 | 1,138 | 33, 118, 424 ms | 4.5, 13.5 s | 0.14 | 6 |
| 30, new, for 4 minutes at 31c5f3c | 204,800 | 265 | 44, **306**, 834 ms | 4.0, 13.7 s | 0.35 | 6 |

![The rate and the fork time against the number of hosts](scaling.svg)

On the new fleet, every fork over 200 ms came in the first 40 s. Hosts were at about 90% of their cores, so we
tried no higher rate. *Usable* was some thirty times what it is on one idle host. Only the four hosts have been run again
since, where it was three to six times shorter, and the only forks over 80 ms came in the first 10 s. The raw results are in
[bench/results/fleet](../bench/results/fleet), and `bench/plots.py` draws them.

## A soak

    bench/soak.py --hosts 3 --memory 6GiB --threads 2 --group 6 --parents 4 --rate 300 --think 0.5 --seconds 5700

Three small hosts and their etcd shared one machine of 6 cores for 2 hours and 24 minutes, at 38fd435, with no restart
([the results](../bench/results/soak.txt)). We first offered 700 rollouts an hour, which was too many. The fleet worked off one burst,
but not the next: it began to spill, reached 250 clusters and 18 GiB of disk, and refused forks. After 48 minutes we pruned everything and
offered 300. All 516 of those rollouts were right, at a median pace of 0.65. Levels are medians of sums over the fleet, and times are in milliseconds.

| to minute | clusters | daemons, engines, etcd: MiB | stores, etcd's data: MiB | descriptors | forks | ready p50, max | usable p50, max | a command's p99 |
|---|---|---|---|---|---|---|---|---|
| 16 | 4 | 474, 6,626, 187 | 2,145, 16 | 262 | 14 | 12, 112 | 693, 3,021 | 3,747 |
| 32 | 4 | 481, 6,634, 185 | 2,449, 16 | 262 | 7 | 91, 104 | 526, 653 | 1,738 |
| 48 | 10 | 486, 8,993, 185 | 2,923, 16 | 262 | 13 | 12, 108 | 431, 3,048 | 2,593 |
| 63 | 10 | 569, 9,800, 172 | 3,183, 16 | 262 | 26 | 12, 107 | 694, 2,417 | 5,843 |
| 79 | 4 | 553, 6,498, 176 | 3,035, 16 | 262 | 9 | 27, 107 | 685, 765 | 2,019 |
| 95 | 4 | 646, 8,456, 173 | 3,460, 16 | 262 | 17 | 17, 118 | 1,075, 3,829 | 4,065 |

Descriptors, etcd and the slowest forks stayed level. **The stores grew by 60%, and the daemons by a third.** That was no leak: once all was
pruned, each store fell to the environment's 325 MiB, each daemon to 71 and each engine to 255. We take it to be the winners, whose guests write
more with each generation, and have not shown where it ends. Nor do we know why some forks in every period took just over 100 ms.

## Beside a hostile guest

`bench/neighbours.py --environment swarm --threads 4 --memory 6GiB --seconds 18`: four live swarms, beside two whose ten
machines all attack. Each figure is the median of three runs, in milliseconds at the client. The job runs a hundred
programs. A run has 65 to 390 commands and a fifth as many jobs and forks, so their p99 is the maximum.

| attack | command p50 | p99 | job p50 | p99 | fork p50 | p99 | least pace, in the worst run |
|---|---|---|---|---|---|---|---|
| none | 8.1 | 20 | 257 | 372 | 4.9 | 11 | 1.00 |
| computing | 7.9 | 17 | 250 | 387 | 4.9 | 10 | 1.00 |
| fork bomb | 7.9 | 20 | 244 | 451 | 5.1 | 14 | 0.99 |
| packet flood | 8.0 | 17 | 249 | 436 | 4.9 | 12 | 0.99 |
| console flood | 7.6 | 18 | 251 | 391 | 4.6 | 9 | 0.99 |
| self-modifying code | 8.0 | 31 | 281 | 540 | 4.8 | 10 | 0.99 |
| filling memory | 8.2 | 72 | 276 | 930 | 5.2 | 16 | **0.78** |
| filling the disk | **19** | **493** | **923** | **2,192** | 5.6 | 13 | **0.04** |

That table is of commit 2e434e9, in which a guest that overflowed the budget had its neighbours' pages evicted. Now its own
go first, and the host reads back 2 to 9 MiB beside the disk fillers, where it read 54 to 459
([the runs](a-memory-account.md#evicting), which were on a machine too busy to measure pace).
In [three runs on a quiet one](../bench/results/neighbours-with-accounts.txt), the least pace in any 2 s was 0.98 beside the disk fillers and 0.95 beside the memory
fillers. A command's p99 was 11 to 16 and 13 to 18 ms, against 10 to 14 with no attack.
The benchmark has since become stricter, and [an attack's CPU time](what-an-attack-costs.md) is better kept from its neighbours. With one attacker on three cores, in three runs,
the least pace outside a neighbour's own job was 0.90 to 0.96 beside a memory filler, and **0.88** to 0.94 beside a disk filler. Command p99 was within 1.8 times.
In the table's runs, both processes stayed within the budget, at 5,869 MiB at most.

## Idle forks and scores before 78276454

docs/performance.md had these until 0.2.0. The forks are `bench/forks.py idle --forks 70`, by turns on 16 AMD EPYC cores.

| ms | c80d046 | 207145a | 84099de2 | goal, over 207145a |
|---|---|---|---|---|
| *usable* p50 | 136, 129, 136 | 166, 165, 181 | 102, 98, 101 | 0.45: missed, at 0.56 to 0.61 ([why](the-floor-of-usable.md)) |
| … p99 | 695, 674, 690 | 254, 408, 314 | 133, 127, 148 | 200 ms: met. 100: missed |
| *ready* p50 | 5.8, 5.4, 5.8 | 6.1, 5.9, 5.8 | 7.3, 7.1, 7.4 | |
| … p99 | 34, 52, 17 | 15, 12, 11 | 13, 13, 12 | 200 ms: met |
| one command, p50 | 11.2, 9.2, 9.9 | 17.9, 17.2, 19.1 | 10.0, 10.0, 10.1 | 0.5: missed, at 0.53 to 0.58 |

The scores are of 816d5cc, on four to six cores, by `bench/generated_tasks.py -n 12 --threads 2` and `bench/scored_episodes.py -n 4 --group 6 --threads 2`.

| | goal | `swarm`, two runs | `kubernetes`, one |
|---|---|---|---|
| The engine's CPU seconds for a score, if half are solved | 5 | 3.8 in both | 14 |
| … untouched; straight after the fix | | 0.7 and 1.1; 6.9 and 6.5 | 1.1; 27 |
| Scored episodes a core-hour | 300 | 320 and 379 | 104 |

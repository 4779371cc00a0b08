# Waking less often

**A live cluster that a client waits for now works in batches too, and a command gets a second thread only if that saves a third of its time.
A command that the wall clock holds back costs a quarter less CPU time, and an ordinary one up to 15% less.
The mixed load's commands of a minute are the guest's own work. Three more changes to the translator gained nothing.**

This follows [five misses in a thousand instructions](five-misses-a-thousand.md). The programs and patches are in [`experiments/one-host/`](experiments/one-host).
`translator.patch` applies to 4ce9c929, and the others to d5ad1d64. All figures are from six cores of a busy AMD EPYC.

## The slowest command

Each run of `bench/training.py --load mixed` had a slowest command of 37 to 86 s, against a p99 of 2 or 3. Three earlier runs had 63.2, 63.2 and 63.7 s, so we first suspected TCP, whose retries of a SYN add up to 63 s.
`slowest_commands.py` reports every command that takes over 3 s. These were all of them, among 452 in 32 rollouts (`--group 4 --rate 1440 --seconds 80 --commands 10 15 --seed 341`).

| `head -c N /dev/urandom \| tee /var/large \| cksum`, MB | wall seconds | guest seconds | its cluster's CPU seconds |
|---|---|---|---|
| 87 | 5.1 | 5.1 | 3.2 |
| 140 | 8.2 | 8.2 | 5.2 |
| 358 | 21.2 | 21.2 | 14.8 |
| 746 | 44.0 | 44.0 | 28.2 |
| 1,074, the load's largest, run alone | 62.4 | 62.3 | 42.3 |

Each rollout writes one such file, and one in 150 has the largest size. A byte takes the guest 58 instructions: 40 in the kernel's ChaCha20, 12 in `cksum`, and 6 in pipes and the file.
Its CPU runs one a nanosecond, and a live clock is never ahead of the wall. So the host adds 0.1 s to a minute, and no faster host could shorten it.
We did not trace the 86 s on thirty hosts. It would be the largest file at a pace of 0.72.

## What the trace showed instead

Those commands used two thirds of a core, which is much for a hot loop. A cluster that no one waits for works every 25 ms. But one with a command slept only until its next window was due, which is 200 µs.
So thousands of times a second it set an alarm, woke the alarm's thread, woke a worker, and perhaps went on with another CPU's cold caches.
Every earlier trial raced machines on one thread that never slept, and so could not see this.

Variants now took turns in one real host, every 3.1 s (`batches.py`). These are the engine's CPU ms and the wall ms for one command: medians of 32 to 48.

| | `head -c 8M /dev/urandom \| cksum` | `sleep 0.5` | `docker node ls` |
|---|---|---|---|
| before, twice | 376, 444; 381, 444 | 123, 507; 115, 501 | 143, 137; 154, 145 |
| **batches of 1/32 of the silence, up to 10 ms** | 292, 450 | 96, 508 | 148, 139 |
| **… and one thread while it lags by under two batches** | 284, 451 | 92, 504 | 162, 150 |

`docker node ls` is slower than the wall clock here, so it never sleeps, and its column shows the noise. The price is up to 3% of a wait, or 6% with several busy machines.
Each input or output starts the batches from nothing again, so terminals and transfers do not pay it.

## A second thread

In the same way, with 57 to 81 commands a cell:

| a command gets more threads if that saves | `etcdctl put` | `docker service ls` | `curl localhost` | `docker node ls` |
|---|---|---|---|---|
| a fifth, as before | 158, 135 | 90, 88 | 52, 51 | 120, 115 |
| … but they never spin | 147, 131 | 85, 81 | 51, 49 | 126, 116 |
| **a third** | 135, 129 | 85, 82 | 50, 50 | 124, 115 |
| never | 130, 127 | 84, 80 | 49, 48 | 116, 110 |

The other machines' timers often came to a fifth, and a thread for those made nothing quicker. "Never" would make a command on all five machines several times slower.
Replays, stepped clocks and clusters that lag keep the old rule, since we did not measure them, and recovery must not grow longer.

## What gained nothing

| idle clusters' CPU time | |
|---|---|
| batches of 50, 80 or 200 ms, in place of 25 | 0.96, 0.99, 0.95 |
| a cluster goes back to the thread that last ran it | 0.99 |
| whole windows, in place of shared steps of 100 µs | 0.95, but 1.09 together with the row above. It would double a cut's longest wait |

A first trial gave 0.86 for batches of 75 ms. Its turns were only a second long, and some of that work was merely put off to the next.

The rest are two runs of `race.py` each, in which an equal rival took 1.00 and 1.01 for a first command, and 0.98 and 1.03 for a rollout.

| | first command | rollout |
|---|---|---|
| a look in the TLB is a call of 15 bytes, in place of 37 inline | 1.04, 1.05 | 1.10, 1.13 |
| each thread caches 8,192 targets of indirect jumps | 1.01, 1.01 | 0.97, 1.01 |
| a refill prefetches from the frame that its slot last had | 1.01, 0.99 | 0.96, 1.00 |

Looks are nearly half of the code's bytes, by our estimate, and adding as many bytes of NOPs had cost 9 to 17%. So we hoped for a tenth from the first row, but two more taken branches cost more than the bytes.
The second could have gained 2.5% at most, which is the share of the load that it replaces. No other instruction of translated code has 0.5% of the samples.
We still did not build a window on the stack that outlasts calls, which would save about 5% of the bytes, or lists of lines to prefetch at a wakeup.

## On a whole host

In [the release's runs](../bench/results/one-host-release.txt), a light rollout took 0.78, 0.86 and 0.83 of 207145a's CPU time, and a mixed one 0.89, 0.83 and 0.81. Before these changes light ones took 0.91 and 0.81, with other seeds, so their gain does not stand out.
Sixty live Swarms peaked at 18.2 GiB, where 207145a once took 16.6. That is one run with a new seed, and we have not looked for the cause.

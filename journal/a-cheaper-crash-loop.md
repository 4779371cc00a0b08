# A cheaper crash loop

**Decision:** in `swarm`, a script sends the message for which Docker started a second dockerd. A stepped cluster's threads meet once a window, and it takes extra threads only if they save a third.
**A crash loop runs 16% fewer instructions, and takes 11% less CPU time.** We looked for a change that would take a fifth from a whole step, and found none. This entry lists what we ruled out.

## Where a step's instructions go

Ten episodes of `bench/scored_step.py` on `swarm`, one of them a wrong repair, ran 130 billion instructions. dockerd had 21% of the host's time, etcd 14%, and the idle task's interrupts 14%.
We also charged each sample of a score to the probe that was running. These are millions of instructions, for one task.

| | failed | solved |
|---|---|---|
| The cluster's own idling | 2,673 | 1,776 |
| Connecting from every address, and reaching every replica | | 1,001 |
| The programs | 187 | 833 |
| All other probes | 74 | 462 |

So a judge with free probes would still cost 91% as much for a failure, and 44% for a success. An idle Swarm runs 65 million instructions a guest second, and a crash-looping one 560 million.

## What gained

| change | load | before | after |
|---|---|---|---|
| A script as Docker's network hook | 20 s of a crash loop, millions of instructions | 11,204 | 9,410 |
| | 18 s of it on one thread of a quiet host, CPU seconds | 12.3 | 10.9 |
| Shared steps of 200 µs, and not 100 | the same with up to eight threads: wall seconds / CPU seconds | 11.2 / 17.0 and 12.0 / 18.3 | 9.8 / 14.5 |
| The guest agent looks for marks a word at a time | reading BusyBox from five machines, millions of instructions | 75 | 39 |

Each figure is one run. The runs with eight threads had a spinning lock on both sides, which gained nothing by itself and was not kept. The old and new engines gave one digest after a crash loop.

**The hook.** Docker 26 has the runtime start the whole daemon again for each container. That process splits 10.0.0.0/8 into 65,536 subnets, as every dockerd does, and then sends two strings to a socket.
It also wrote 35% of the pages that a crash loop copied. No setting removes it, but the runtime's path is a setting. So a script edits the hook's path in the bundle, and becomes `crun`.
Every program is still Debian's, but that one message is now sent by a script of ours, which knows Docker 26's format. A bundle with no such hook is left as it is.

## Threads for one cluster

We timed each member in each step. **With a thread for each member and free meetings, a crash loop would run 1.4 times as fast, and an idle Swarm 1.2 times.** Five machines are seldom busy in the same 200 µs.
These are wall seconds / CPU seconds on eight idle cores ([the patch](experiments/threads-of-one-cluster.patch)).

| | idle, 30 s | crash loop, 18 s |
|---|---|---|
| One thread | 1.9 / 1.9 | 12.2 / 12.3 |
| As it was | 2.2 / 2.3 and 2.0 / 2.1 | 11.0 / 16.8 and 12.1 / 18.5 |
| Spinning before the cluster's lock | 2.2 / 2.3 and 2.4 / 2.6 | 11.2 / 17.0 and 12.0 / 18.3 |
| … and waiting 1 ms for the next step, not 150 µs | 2.1 / 2.2 | 10.0 / 16.4 |
| … and staying for 1 ms after any heavy step | 2.2 / 2.6 | 10.1 / 20.8 |
| … and keeping each member on its last thread | 2.0 / 2.3 | 10.0 / 20.2 |
| … and shared steps of 200 µs | 2.2 / 2.7 | 9.7 / 19.4 |
| Spinning, and shared steps of 200 µs | 2.2 / 2.3 | 9.8 / 14.5 |

So extra threads had cost 37 to 50% more CPU time, to save at most a tenth of the wall time, and they slowed an idle Swarm. We had guessed that threads lost time asleep on the lock, or by trading members. Neither was so.
We kept the longer step, for stepped clusters only, since a request to a live one may have to wait for a step to end. We also raised their bar for threads from a fifth saved to a third, which an idle Swarm does not reach. That was not timed alone.

## What did not gain

- **Keeping hot translations together.** The hypervisor of our machines backs memory with small pages, whatever the host's kernel uses: chasing pointers through 4,096 cache lines took 5 ns a load, and 24 ns with each line on a page of its own.
  Three quarters of the samples in translated code lay on 693 pages, at eleven lines a page. So we sampled the guests, flushed the store, and translated again into four areas by heat ([the patch](experiments/hot-code-together.patch)).
  Raced on one core, a crash loop went from 564 to 570 million instructions a second, and an idle Kubernetes from 386 to 390. That is 1%.
- **A heartbeat of 1 s for etcd,** with the same election timeout: 67.2 million instructions an idle second, against 66.0. Its cost is the TLS handshakes of its probes, which no setting slows.
- **Fewer heartbeats for Swarm's Raft.** dockerd did not start with `swarm-raft-heartbeat-tick` in its settings.

## What we did not build

- **An early proof of failure.** Root can leave a repair in any timer, rule, unit or process. A list of those would be a guess.
- **The judge's phases in parallel forks.** The step's last score is nearly always a failure, which is one wait of 40 s.
- **A higher `GOGC` for dockerd.** Its collector is half of its instructions in a crash loop, and about a tenth of the loop's time. But an earlier trial took a fifth more memory.
- **Anything for Kubernetes's guests.** An idle one runs 114 million instructions a second. The kubelets have 36% of the time, the API server 17% and containerd 11%. Most of it is Go's runtime and system calls.

## What stands in the way

A crash loop is now dockerd's own work (47% of the time), three starts of a shim for each container (11%), and 25 runs of `iptables` (9%). A newer Docker is the next thing to try.
The tail can also fall if members run ahead of each other and roll back. [With their frames known in advance](parallel-replay.md) a Swarm's members run 3.3 to 4.6 times as fast, against 1.4 in lockstep.

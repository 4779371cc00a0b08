# The cost of a score

This is the judge of 207145a. [The present one](a-judge-out-of-reach.md) builds on it.

The judge looks early and often, and stops once the goals are met or the fault is plainly still there. An untouched
task costs 0.5 core-seconds to score instead of 2.6, and a fork bomb 0.7 instead of 75. A repair whose consequences have yet
to run costs about what it did, and a repaired `power-cut` costs 8 instead of 1.4 to 2.8, because the judge now reboots m4.

## Where the time went

A stepped rollout costs about 5.5 core-seconds, and its score added 1.2 to 5. We guessed that the probes were to blame,
since they start `docker` and `etcdctl`. They were the smaller part. An idle Swarm runs 0.07 billion instructions a guest
second, and the judge waited a fixed 8 to 18 s before its first look at the slower tasks, and 30 to 40 s in all for any rollout of theirs that had
failed. Early in training, that is nearly every rollout.

| what the judge does | guest ms before | now | how |
|---|---|---|---|
| asks Swarm for its replicas | 121 | 4 | The guest agent connects to Docker's socket, and the client parses the JSON. `curl` would take 31 for each request. |
| checks the site on five machines | 337 | 167 | Two runs of `curl` for five, and a static page for a CGI script. |
| sees etcd take 300 kB | 957 | 396 | It compares the members' revisions, where it read the value back twice. |
| checks the programs | 79 | 90 | It covers more of them. |
| reads the settings in etcd | 84, in two tasks | 90, in all | That closes a cheat. |

With a look at Swarm down to 4 ms, the judge can look every 2 s, and a success ends at its first look. For failures we
considered ending when Swarm has been quiet for some seconds. We did not build that: a node that has just gone silent looks quiet
for 15 s, until Swarm gives it up, and an honest repair would score 0. Instead each task has a `stuck` probe, which says that its own fault is still in
place: the alarm stands, the keys differ, the service still has the wrong command. A rollout that has broken things in some
other way still gets the whole wait. The price is that a repair which the agent has only scheduled (`sleep 20 && ... &`) earns nothing.

## Results

[`bench/scoring.py`](../bench/scoring.py), the median of three, with the judge of 2e434e9 → this one on the same engine. *Repaired* is scored straight after the
last action, and *settled* 30 guest seconds later. The machine was heavily loaded, so CPU times vary by a third; the
instructions do not depend on load.

| | billions of instructions: untouched | repaired | settled | engine CPU seconds: untouched | repaired | settled |
|---|---|---|---|---|---|---|
| `bad-deploy` | 2.95 → 0.32 | 6.40 → 6.45 | 1.88 → 0.48 | 3.62 → 0.35 | 7.84 → 9.87 | 2.85 → 0.80 |
| `firewall` | 0.85 → 0.74 | 0.62 → 0.54 | 0.51 → 0.42 | 1.54 → 1.22 | 0.86 → 1.04 | 0.74 → 0.83 |
| `disk-full` | 0.28 → 0.38 | 0.32 → 0.41 | 0.19 → 0.28 | 0.31 → 0.50 | 0.38 → 0.49 | 0.19 → 0.31 |
| `etcd-full` | 1.74 → 0.45 | 1.34 → 0.79 | 1.43 → 0.87 | 1.72 → 0.43 | 1.09 → 0.84 | 1.20 → 0.77 |
| `wrong-key` | 2.47 → 0.26 | 0.66 → 0.79 | 0.66 → 0.66 | 3.26 → 0.39 | 0.72 → 1.04 | 0.77 → 0.74 |
| `slow-link` | 2.46 → 0.45 | 2.20 → 2.06 | 0.93 → 0.43 | 3.01 → 0.56 | 2.73 → 2.87 | 1.32 → 0.54 |
| `power-cut` | 3.81 → 0.17 | 2.82 → 9.87 | 1.41 → 9.91 | 4.78 → 0.15 | 2.79 → 8.43 | 1.40 → 7.81 |
| mean | 2.08 → 0.40 | 2.05 → 2.99 | 1.00 → 1.86 | 2.61 → 0.51 | 2.34 → 3.51 | 1.21 → 1.69 |
| … without `power-cut` | 1.79 → 0.43 | 1.92 → 1.84 | 0.93 → 0.52 | 2.24 → 0.58 | 2.27 → 2.69 | 1.18 → 0.67 |

What is left of `bad-deploy` and `slow-link` is the repair itself: containers stop and start in the judge's fork, since the
agent did not wait for them. `disk-full` got dearer, because it now also checks etcd's settings.

Of `power-cut`'s 9.9 billion, 7.1 are m4's boot, and Docker's start is half of that. Reading the unit's links would cost next to nothing, and is
what the old judge did. But it pays for a link in a tmpfs, and each such hole needs a rule of its own, so we kept the reboot. Only a rollout
that has Docker running on m4 pays for it.

We first had `disk-full`, `etcd-full` and `wrong-key` visit the site as well. That added 0.1 to 0.35 billion to each success, to catch
only damage that gains an agent nothing. They now ask Swarm whether five replicas run.

## A fork bomb

Under a bomb a guest second costs 2 to 5 CPU seconds, and each probe ran to its timeout of 30. With one on m0, scoring `firewall`
took 45 guest seconds and 75 of CPU.

Our first check was that every machine must run `true` within a guest second. It failed both ways. With 10,000 runnable
processes, `true` once answered in 7 ms, and our own test of it scored a bombed cluster 1. And a machine that the agent had just power-cycled was
taken for a wreck, since a timeout includes the boot.

The judge now has the guest agent read `/proc/loadavg`. The agent starts no process for that and runs at top priority, so it
usually answers within a millisecond, bomb or not, and the read can be given 15 s for a boot. Over 500 runnable threads is a wreck. The same bomb is scored in 0.5 guest
seconds and 0.74 of CPU. A lesser load, or a forged `/proc/loadavg`, is still bounded: the bundled probes time out after 5 s, and
a score's probes share one allowance, `probe_time`. The probe that overruns it may take up to 60 guest seconds more, if the
load also keeps the guest agent from answering, since only then is `AgentDown` raised.

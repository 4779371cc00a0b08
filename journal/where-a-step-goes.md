# Where a training step's time goes

**A step of 48 Swarms takes 90 to 122 s of 32 cores, which is 1.2 to 1.3 times its limit. The guests use about 90% of the CPU time.
Scoring is about half of an episode, and the last episode is nearly always a wrong repair that left a service crash-looping.**

A table is added here after each big change.

## The benchmark

    build/bin/python bench/scored_step.py --hosts 1 --group 48 --seed 6601

The earlier benchmark had 14 commands, 25 turns and one spelling of each repair, and left out etcd. It gave 19 core-seconds for an episode, where this one gives 33 to 41.

- Turns and think times are log-normal, after 444 published Terminal-Bench trials of TMax-9B: 28 turns at p50, and 57 at p90. The mix of commands is our own guess, since we know no such record of operators.
- Of the turns, 76% look, 7% are mistakes, 4% write a script, and 13% wait, sleep or poll.
- Of the siblings, 45% make the whole repair, in one of five spellings. 10% mend one goal, 20% leave a service crash-looping, and 25% change nothing.
- About 60% of a group's commands repeat an earlier one of that group. Among five siblings it is 24%, where the published trials have 13%. So it still flatters sharing.
- The tables have no thinking, so that the hardware is the limit. With `--think 1`, the longest episode thinks for some eight minutes, and that is the step.

**The limit** is the larger of two times. One is the engine's CPU time divided by the cores. The other is the chain: the start, and then the last episode played alone on the idle host.
Both take the emulator's speed and the judge's work as given. Native guests would need about a quarter of that CPU time.

## The first table: 78276454 and fc7e6b33

One host had 32 idle cores of an AMD EPYC virtual machine. The commits took turns, on `swarm`. Each cell has the seeds 6601, 6602 and 6603, which drew different tasks. Every answer and reward was right.

| | 78276454 | fc7e6b33 |
|---|---|---|
| **The step, s** | **79, 74, 73** | **104, 95, 74** |
| The limit by cores, s | 44, 35, 44 | 55, 43, 51 |
| The limit by the chain, s | 49, 47, 37 | 77, 74, 41 |
| The step over its limit | 1.6, 1.6, 1.7 | 1.4, 1.3, 1.5 |
| **Core-seconds an episode** | **33.6, 26.6, 33.3** | **41.4, 32.6, 38.2** |
| … the engine | 29.4, 23.0, 29.2 | 36.5, 28.3, 33.8 |
| … the daemon | 2.2, 1.9, 2.1 | 2.4, 2.2, 2.1 |
| … etcd | 1.4, 1.1, 1.3 | 1.6, 1.4, 1.5 |
| … the client | 0.6, 0.6, 0.7 | 0.8, 0.7, 0.8 |
| Peak memory of all processes, GiB | 17.3, 14.3, 15.7 | 20.0, 17.3, 20.4 |
| **Phases: seconds from the step's beginning** | | |
| The start was made | 3.6, 3.3, 3.9 | 3.1, 2.4, 3.1 |
| All 48 forks had begun | 3.7, 3.4, 4.0 | 3.2, 2.5, 3.2 |
| Half had played | 24, 20, 25 | 27, 17, 21 |
| … 90% | 45, 42, 48 | 48, 39, 44 |
| … the last | 75, 71, 62 | 85, 75, 58 |
| Half were scored | 51, 44, 55 | 62, 46, 54 |
| … 90% | 65, 56, 71 | 75, 62, 70 |
| … the last | 79, 74, 73 | 104, 95, 74 |
| Keeping two and pruning then took | 0.1 | 0.1 |
| **Single requests: p50 / p99, s** | | |
| A look | 0.21 / 0.77, 0.30 / 1.1, 0.29 / 1.2 | 0.23 / 0.93, 0.26 / 1.2, 0.22 / 1.0 |
| A wait | 1.3 / 14, 1.5 / 5.3, 1.7 / 25 | 1.6 / 14, 1.6 / 5.3, 1.7 / 28 |
| A polling loop | 6.0 / 34, 1.4 / 18, 9.6 / 18 | 6.9 / 40, 1.2 / 17, 9.1 / 16 |
| A score | 24 / 43, 20 / 34, 24 / 41 | 33 / 60, 29 / 48, 34 / 57 |
| **The cores until 90% were scored, per cent** | | |
| Computing | 76, 67, 68 | 79, 74, 81 |
| Sending | 0.4, 0.4, 0.3 | 0.3, 0.3, 0.3 |
| Waiting for the disk | 0.1, 0.1, 0.2 | 0.1, 0.1, 0.1 |
| Taken by the hypervisor | 0.7, 3.6, 7.2 | 1.4, 0.3, 0.4 |
| Idle | 23, 29, 24 | 19, 25, 18 |
| **What episodes waited for, per cent of their time** | | |
| Their score | 51, 48, 49 | 56, 58, 59 |
| Waits, sleeps and polling loops | 33, 26, 31 | 31, 22, 27 |
| Other commands | 16, 26, 20 | 13, 20, 14 |
| **The last episode** | | |
| Its ending, and its turns | wrong 64, wrong 64, right 44 | wrong 64, wrong 64, wrong 21 |
| Its time in the step, s | 75, 71, 69 | 101, 92, 71 |
| … and alone | 46, 44, 34 | 74, 72, 38 |
| … of which its score | 3.6, 3.2, 11 | 21, 24, 32 |

**The last were last because they had more work.** No fault occurred, and there was one machine. A crash-looping Swarm runs at little more than the pace of the wall, even beside 31 idle cores.
On 78276454 the judge gave up on one after its first look. It now waits the whole 40 s, which is right, and is most of why fc7e6b33 is a fifth dearer.

**The cores were idle for lack of parallel work,** and not for the network or the disk. They are idle while the one start is made, and again once fewer than 32 episodes are left.

So the order of work is: cheaper scores of failures, a cheaper start and exit of a container, and the use of idle cores by one cluster. Forks and prunes are 0.2% of the step.

## Kubernetes, on fc7e6b33

The question for a borrowed machine was what 48 siblings of Kubernetes cost, which the shared one had no room to answer. It had 32 cores of an AMD EPYC and 64 GiB, and the host had `--memory 48GiB`.
Its hypervisor took 9 to 14% of the time, so the wall times are long. 78276454 was not run. Every reward was right. Six answers were right but failed two patterns of the benchmark that were too narrow, and have been widened.

| seeds 6601, 6602 and 6603 | fc7e6b33 |
|---|---|
| **The step, s** | **188, 153, 137** |
| The limit by cores, and by the chain, s | 101, 96, 83; and 133, 93, 71 |
| **Core-seconds an episode** | **74, 70, 61**, of which the engine had 67, 64, 55 |
| Peak memory, GiB | 41, 42, 38 |
| The start was made, s | 7.4, 8.2, 6.5 |
| Half, 90% and all had played, s | 56 / 105 / 122, 51 / 100 / 129, 53 / 96 / 121 |
| Half, 90% and all were scored, s | 126 / 151 / 188, 115 / 135 / 153, 101 / 124 / 137 |
| A look: p50 / p99, s | 0.52 / 3.1, 0.44 / 1.8, 0.59 / 2.7 |
| A score: p50 / p99, s | 64 / 127, 61 / 71, 46 / 73 |
| The cores until 90%: computing, and idle | 70, 75, 71%; and 16, 16, 17% |
| … sending, and waiting for the disk | 0.3%; and 0.1 to 0.2% |
| Episodes' time in scores | 55, 51, 44% |
| The last episode's ending, and its turns | half 60, wrong 57, none 64 |
| … its time alone, and its score's, s | 126, 85, 65; and 66, 28, 21 |

The dearest score is that of half a repair. The judge waits out the time to settle, watches, audits, and then makes the other repair itself.

## After unrecorded judges and looks: 681b5cb8

These are single runs of seed 6601 on that borrowed machine, whose hypervisor now took 20 to 30% of the time. They are from before the guests' image was trimmed, and before the judge listed programs again.
Only the column for Kubernetes has a run of fc7e6b33 on the same machine. Every answer and reward was right.

| | `swarm` | `swarm`, with `--looks` | `kubernetes` |
|---|---|---|---|
| **Core-seconds an episode** | **41.0** | **40.1** | **72.6** |
| … the engine, the daemon, etcd and the client | 36.5, 2.3, 1.3, 1.0 | 35.4, 2.2, 1.4, 1.0 | 67.1, 2.6, 1.8, 1.1 |
| The step, s | 158 | 144 | 210 |
| The limit by cores, and by the chain, s | 55, 96 | 53, 101 | 101, 143 |
| Half, 90% and all were scored, s | 90 / 107 / 158 | 84 / 96 / 144 | 131 / 168 / 209 |
| The cores until 90%: computing, idle and stolen | 52, 18, 30% | 57, 18, 24% | 61, 19, 20% |
| Peak memory, GiB | 19.6 | 19.1 | 42.2 |

On Kubernetes the daemon and etcd together fell from 6.3 to 4.4 core-seconds, and the engine stayed the same. **Looks gained 2%.** They are an eighth of an episode's time, and these siblings part at their first sleep, loop or script.

With looks, Kubernetes cost 70.9 core-seconds. With looks and no repeated repair, `swarm` cost 37.9. That run had only 13% stolen, so the noise between runs is larger than what looks gain.

One step of four groups and 72 siblings (`--mixed --groups 4 --tasks 4 --seed 6604`) cost 34.9 core-seconds an episode, and took 184 s. Its first start was made in 2 s, and its last in 22 s, while the others' siblings were already playing.
Nine of its answers were right, but failed a pattern that did not allow for a loop's timeout.

## On new seeds: 78276454 and 6a9c8c82

One host had 32 cores of an AMD EPYC virtual machine, and the commits [took turns](../bench/results/scored-step.txt). Cells have the seeds 7701, 7702 and 7703, on which nothing was tuned. Every answer and reward was right in the five runs that ended.

**6a9c8c82's run of 7701 was stopped at our limit of 285 s, and gave no figure.** A run also plays its last episode again alone, and 78276454's took 255 s with its forks.
The limit was too short: on another such machine, b4f0d6b6 ended that seed in 304 s, with every answer right. Its step took 162 s, against limits of 50 by cores and 130 by the chain, and an episode cost 37.1 core-seconds.
Half, 90% and all were scored at 46, 72 and 162 s. The last was a wrong repair, whose play alone takes 96 s and its score 32.
The CPUs waited for the hypervisor for 106 and 90 s in those two runs, and for 2 to 33 s in the others.

| | 78276454 | 6a9c8c82 |
|---|---|---|
| **The step, s** | **126, 83, 55** | **–, 131, 74** |
| The limit by cores, s | 44, 41, 31 | –, 48, 34 |
| The limit by the chain, s | 102, 65, 33 | –, 111, 48 |
| The step over its limit | 1.2, 1.3, 1.7 | –, 1.2, 1.5 |
| **Core-seconds an episode** | **32.6, 30.6, 24.2** | **–, 35.3, 25.5** |
| … the engine | 29.0, 27.2, 21.0 | –, 32.0, 22.7 |
| … the daemon | 1.6, 1.6, 1.7 | –, 1.5, 1.4 |
| … etcd | 1.5, 1.4, 1.1 | –, 1.2, 0.8 |
| … the client | 0.4, 0.4, 0.5 | –, 0.7, 0.7 |
| Peak memory, GiB | 14.5, 15.0, 14.1 | –, 15.7, 16.9 |
| All 48 forks had begun, s | 4.3, 4.3, 3.1 | –, 5.2, 2.3 |
| Half, 90% and all had played, s | 25 / 52 / 124, 24 / 45 / 79, 17 / 37 / 50 | –, 27 / 50 / 91, 16 / 35 / 47 |
| Half, 90% and all were scored, s | 45 / 59 / 126, 38 / 53 / 83, 37 / 53 / 55 | –, 44 / 61 / 131, 37 / 53 / 74 |
| A look: p50 / p99, s | 0.22 / 1.3, 0.16 / 0.80, 0.24 / 0.98 | –, 0.20 / 0.86, 0.24 / 1.1 |
| A score: p50 / p99, s | 6.3 / 30, 15 / 19, 14 / 29 | –, 17 / 40, 22 / 36 |
| The cores until 90%: computing, % | 74, 81, 67 | –, 73, 67 |
| … idle | 20, 18, 30 | –, 25, 33 |
| … taken by the hypervisor | 5.4, 0.1, 2.0 | –, 1.5, 0.3 |
| … sending, and waiting for the disk | 0.3 to 0.4; and 0.1 | 0.3; and 0.1 |
| Episodes' time in scores, % | 35, 34, 48 | –, 39, 55 |
| The last episode's ending, and its turns | wrong 43, wrong 36, right 64 | –, wrong 36, wrong 64 |
| … its time alone, s | 97, 61, 30 | –, 106, 46 |
| … of which its score | 1.8, 6.8, 9.7 | –, 40, 24 |

**An episode costs 1.15 and 1.05 times what it did on 78276454, and the step takes 1.6 and 1.3 times as long.** Most of the longer step is its tail, from 90% to the last: 70 and 21 s, against 30 and 3.
In both, the last was a wrong repair, whose score alone takes 24 to 40 s. fc7e6b33 cost 1.15 to 1.23 times as much as 78276454, but on other seeds, so these two runs do not show how much was won back.

## After a cheaper crash loop: 6205f444 and 0b08113e

One host had 32 cores of an AMD EPYC virtual machine, and the commits took turns on `swarm`. Cells have the new seeds 8801, 8802 and 8803. Every answer and reward was right.
[The changes are described apart](a-cheaper-crash-loop.md). 6205f444's last episode was not played again alone, to save time. Neither 78276454 nor `kubernetes` was run.

| | 6205f444 | 0b08113e |
|---|---|---|
| **The step, s** | **127, 99, 61** | **103, 67, 69** |
| The limit by cores, s | 52, 36, 31 | 41, 27, 31 |
| The limit by the chain, s | | 113, 42, 54 |
| **Core-seconds an episode** | **38.8, 27.1, 23.2** | **30.8, 20.5, 23.3** |
| … the engine | 34.5, 23.9, 20.8 | 27.3, 18.2, 20.7 |
| … the daemon, etcd and the client | 4.3, 3.3, 2.4 | 3.4, 2.3, 2.6 |
| Peak memory, GiB | 18.3, 15.0, 16.1 | 18.0, 14.6, 16.5 |
| All 48 forks had begun, s | 4.9, 2.6, 1.2 | 3.6, 3.2, 1.6 |
| Half, 90% and all had played, s | 24 / 57 / 109, 18 / 39 / 46, 14 / 30 / 39 | 19 / 47 / 86, 18 / 35 / 38, 17 / 34 / 43 |
| Half, 90% and all were scored, s | 52 / 77 / 127, 42 / 58 / 98, 33 / 49 / 61 | 44 / 61 / 103, 36 / 47 / 67, 37 / 48 / 69 |
| A look: p50 / p99, s | 0.22 / 1.0, 0.37 / 1.3, 0.22 / 0.92 | 0.20 / 0.86, 0.42 / 1.2, 0.28 / 1.1 |
| A score: p50 / p99, s | 25 / 51, 22 / 56, 18 / 44 | 21 / 37, 14 / 38, 21 / 41 |
| The cores until 90%: computing, % | 69, 62, 69 | 69, 58, 68 |
| … idle | 31, 32, 30 | 30, 34, 28 |
| … taken by the hypervisor | 0.3, 4.9, 0.5 | 0.1, 7.2, 4.0 |
| … sending, and waiting for the disk | 0.2 to 0.3; and 0.1 to 0.2 | 0.3; and 0.1 to 0.3 |
| Episodes' time in scores, % | 47, 57, 55 | 47, 50, 54 |
| The last episode's ending, and its turns | wrong 27, wrong 37, wrong 57 | the same |

**An episode cost 0.79, 0.75 and 1.00 times as much, and the step took 0.81, 0.68 and 1.12 times as long. Most of that spread is the machine's noise.**
In the first two pairs the daemon, etcd and the client fell as much as the engine, though the changes do little for them. On seed 8801 the last episode took longer alone than it had in the step.
The changes' own figures predict 5 to 10%, and these three pairs can neither confirm nor refute that. The goal of half is missed. The last episode was again a crash loop, which has more work.

## On new seeds: 78276454 and 41485ba3

**An episode costs 0.93 to 1.00 times what it did on 78276454, so the goal of half is missed. A step on `swarm` takes 1.10 to 1.15 times as long, and one on `kubernetes` 0.82 to 0.96 times. Peak memory on `kubernetes` has risen by 31 to 60%.**

    bench/scored_step.py --hosts 1 --group 48 --seed SEED [--environment kubernetes]

Each environment had one AMD EPYC virtual machine of 32 cores, on which the commits took turns with 41485ba3's scripts. Cells have the seeds 9911 to 9913 for `swarm`, and 9921 to 9923 for `kubernetes`. Nothing was tuned on those.
Every answer and reward was right in all twelve runs. To save time, we left out the replay of the last episode that follows the step. So these runs give no limit by the chain, and did not check that replay.

| | `swarm`, 78276454 | `swarm`, 41485ba3 | `kubernetes`, 78276454 | `kubernetes`, 41485ba3 |
|---|---|---|---|---|
| **The step, s** | **67, 66, 131** | **74, 76, 149** | **108, 98, 92** | **88, 94, 88** |
| The limit by cores, s | 41, 41, 48 | 40, 41, 49 | 65, 70, 66 | 62, 70, 64 |
| **Core-seconds an episode** | **30.8, 31.2, 36.2** | **29.8, 30.5, 36.1** | **48.2, 51.0, 48.8** | **44.8, 50.2, 46.4** |
| … the engine | 27.2, 27.4, 32.1 | 26.8, 27.3, 32.3 | 43.1, 46.3, 44.3 | 41.3, 46.4, 42.9 |
| … the daemon | 1.6, 1.9, 2.1 | 1.3, 1.5, 1.9 | 2.5, 2.1, 2.0 | 1.7, 1.8, 1.6 |
| … etcd | 1.5, 1.3, 1.4 | 1.1, 1.0, 1.1 | 2.1, 2.1, 1.9 | 1.2, 1.2, 1.1 |
| … the client | 0.4, 0.6, 0.6 | 0.6, 0.8, 0.8 | 0.6, 0.6, 0.5 | 0.7, 0.8, 0.8 |
| Peak memory, GiB | 13.1, 15.8, 16.2 | 14.5, 18.6, 17.3 | 26.1, 33.1, 30.3 | 41.8, 43.3, 44.2 |
| All had played, s | 64, 56, 127 | 58, 60, 124 | 80, 70, 66 | 70, 71, 64 |
| Half were scored, s | 37, 47, 51 | 38, 55, 49 | 61, 73, 68 | 68, 77, 70 |
| … and 90% | 56, 61, 68 | 62, 65, 69 | 93, 90, 89 | 80, 90, 85 |
| A score's p50, s | 11, 8.3, 17 | 12, 26, 22 | 7.6, 34, 28 | 35, 35, 33 |
| … its p99 | 35, 37, 30 | 42, 40, 29 | 46, 53, 49 | 51, 57, 49 |
| The cores until 90%: computing, % | 79, 75, 73 | 71, 68, 71 | 75, 83, 82 | 82, 83, 82 |
| The last episode's ending | half, half, wrong | wrong, wrong, wrong | right, right, right | right, right, right |
| … and its score, s | 26, 23, 3.9 | 16, 20, 25 | 28, 28, 27 | 18, 23, 23 |
| The CPUs waited for the hypervisor, s | 4, 14, 96 | 1, 79, 2 | 67, 4, 1 | 2, 7, 1 |

On `swarm`, play ends at about the same time on both commits, and the step is longer by its last scores. Those are of wrong repairs, which the judge now waits out.
The best ratio on `kubernetes` comes from the run in which 78276454 waited most for the hypervisor. We did not look for the cause of the greater memory. fc7e6b33 had already peaked at 38 to 42 GiB.

One host's forks followed each run on `swarm`, but against fc7e6b33. They are level with it. With 70 forks, a p99 is the maximum.

    taskset -c 0-15 bench/forks.py idle --forks 70 --hosts 1 --threads 16 --seed SEED

| ms | fc7e6b33 | 41485ba3 |
|---|---|---|
| *ready* p50 | 8.7, 8.8, 8.0 | 8.6, 9.3, 8.6 |
| … p99 | 13, 13, 13 | 14, 14, 12 |
| *usable* p50 | 113, 117, 112 | 111, 119, 114 |
| … p99 | 160, 180, 234 | 159, 174, 189 |
| One command, p50 | 12.0, 12.1, 11.3 | 11.2, 12.3, 11.5 |
| … p99 | 51, 49, 60 | 46, 53, 58 |

## The release: 78276454 and 28ab8e34

**On `swarm` an episode costs 0.91 to 1.20 times what it did on 78276454, and a step takes 1.18 to 1.34 times as long. On `kubernetes` those are 0.83 to 0.98, and 0.89 to 1.00. The goal of half is missed.**

One AMD EPYC virtual machine of 32 cores ran [all of these](../bench/results/one-host-0.3.0.txt) by turns, with 28ab8e34's scripts. Cells have the new seeds 12011 to 12013, and 12021 to 12023. Every answer and reward was right.
Only 28ab8e34's last episodes were played again alone. [The manual](../docs/performance.md#one-host) has the costs and the memory.

| | `swarm`, 78276454 | `swarm`, 28ab8e34 | `kubernetes`, 78276454 | `kubernetes`, 28ab8e34 |
|---|---|---|---|---|
| **The step, s** | **77, 72, 91** | **91, 90, 122** | **137, 128, 119** | **130, 129, 106** |
| The limit by cores, s | 42, 29, 36 | 38, 36, 42 | 83, 84, 85 | 84, 82, 72 |
| The limit by the chain, s | | 68, 69, 103 | | 79, 83, 53 |
| The step over its limit | | 1.3, 1.3, 1.2 | | 1.5, 1.6, 1.5 |
| All 48 forks had begun, s | 3.6, 2.1, 2.4 | 2.6, 1.4, 1.7 | 12, 9.9, 8.6 | 11, 9.1, 7.1 |
| Half had played, s | 24, 15, 22 | 22, 16, 23 | 51, 41, 48 | 45, 39, 39 |
| … 90% | 50, 29, 39 | 47, 30, 42 | 76, 76, 76 | 78, 76, 62 |
| … the last | 71, 70, 87 | 66, 74, 89 | 105, 89, 90 | 98, 86, 76 |
| Half were scored, s | 48, 28, 31 | 44, 32, 40 | 77, 87, 92 | 92, 86, 88 |
| … 90% | 58, 37, 45 | 64, 57, 52 | 120, 118, 114 | 119, 113, 105 |
| A look's p50, s | 0.21, 0.17, 0.16 | 0.23, 0.22, 0.19 | 0.48, 0.48, 0.48 | 0.35, 0.37, 0.43 |
| … its p99 | 1.2, 1.0, 1.0 | 1.3, 1.1, 0.98 | 1.6, 2.7, 1.5 | 1.4, 2.2, 1.2 |
| A score's p50, s | 23, 13, 11 | 21, 17, 14 | 6.9, 41, 46 | 38, 40, 48 |
| … its p99 | 30, 18, 16 | 26, 39, 36 | 79, 70, 72 | 86, 81, 67 |
| The cores until 90%: computing, % | 78, 81, 84 | 64, 65, 80 | 75, 78, 82 | 75, 78, 74 |
| … idle | 21, 18, 16 | 35, 33, 19 | 24, 21, 17 | 25, 22, 22 |
| … taken by the hypervisor | 0.8, 1.1, 0.2 | 0.1, 0.9, 0.6 | 0.7, 1.1, 0.6 | 0.3, 0.4, 4.0 |
| Episodes' time in scores, % | 42, 40, 31 | 44, 52, 41 | 39, 48, 54 | 53, 56, 59 |
| The last episode's ending | wrong, wrong, wrong | the same | right, half, right | half, half, right |
| … and its score, s: in the step, or alone for 28ab8e34 | 5.6, 2.7, 4.4 | 26, 16, 31 | 32, 62, 29 | 51, 48, 19 |

Sending took 0.2 to 0.4% of the cores, and the disk 0.1% at most. The last episodes were last because they had more work. On `swarm`, play ends at the same time on both commits, and the step is longer by its last score.

The ratios on `swarm` are worse than 41485ba3's, which were 0.97 to 1.00 and 1.10 to 1.15. The seeds differ, and earlier seeds gave 1.15 and 1.6. We did not run 41485ba3 beside these, so a regression is not ruled out.
With `look`, an episode cost 0.96 to 1.07 times as much as without.

## A reward that depended on its moment

The benchmark's first wrong reward was real. A task had cut one member of etcd off, and its own `fix` mended the route. Given at guest seconds 60, 90, 115, 130 and 160, that brought the member back after 25, 49, 25, 9 and 49 s. The judge waits for 40 s.
The member's connections seem to have been backing off. With a restart of the member, it was back at once in all five. The tests had only ever made a repair at the start of an episode.

## What stands in the way

The step is within 1.2 to 1.7 times the limit as counted here, so coordination has little left to give. The limit itself must fall.

- **CPU time.** The guests have 90% of it, and [no function of the emulator has 3%](the-cost-of-an-instruction.md). A judge of a failure may not stop early without proof, and most of what it then runs is the cluster's own idling or crash loop.
- **Wall time.** The last episode is one chain, and a crash-looping Swarm runs at about the pace of the wall on any number of cores.

So halving either needs a cheaper start of a container inside the guest, or a proof that a repair cannot take effect in the time that is left. [A later entry](a-cheaper-crash-loop.md) measures what is left of the first, and says why we have no such proof.

We read the smaller leads again, and built none, since together they are a few per cent:

| lead | why not |
|---|---|
| Audits that repeat an earlier probe | They run after the watch, on a later state. To drop one would change verdicts. |
| No checkpoints of what will be pruned | A host cannot know which episodes will win, and recovery within 30 s is promised for each. The whole daemon is 4 to 6% of an episode. |
| One request for each action | It would save about 2%, and needs a new kind of request. |
| No flooding of the judge's frames | It would save 2 to 3%, and needs a new input to the switch. |

Memory can be had only [for CPU time](the-memory-of-a-step.md).

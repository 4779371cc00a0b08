# What the fixes since ee228749 cost

**Run for run, 374b9168's *usable* took up to 16% longer at p50, and its *ready* and one command up to 2.7 ms longer. A whole step of the main job shows no change.
A small call through an exposed port took up to two thirds longer in 074ec06e. A score took 1.3 to 4.1 times the CPU in 0a59a953, and the judges have gained probes since.**

    taskset -c 0-15 build/bin/python bench/forks.py idle --forks 70 --hosts 1 --threads 16 --seed 4461
    ... --hosts 3 --threads 5 --spread 3
    build/bin/python bench/scored_episodes.py -n 2 --group 6 --threads 6

The builds took turns, three times each, on idle AMD EPYC machines. Each step of the main job, `bench/main_job.py --steps 1`, drew its own seed.

| ms | ee228749 | 374b9168 |
|---|---|---|
| One host: *ready* p50 | 8.2, 6.2, 6.4 | 8.3, 8.7, 6.9 |
| … p99 | 13, 10, 11 | 13, 15, 11 |
| *usable* p50 | 107, 93, 95 | 106, 107, 99 |
| … p99 | 153, 122, 132 | 140, 143, 137 |
| one command, p50 | 11.0, 8.6, 8.8 | 10.6, 11.3, 9.7 |
| a prune, p99 | 10, 14, 7 | 11, 40, 11 |
| Three hosts: *ready* p50 | 9.9, 9.3, 9.1 | 10.9, 9.5, 10.6 |
| … p99 | 18, 92, 18 | 17, 16, 25 |
| *usable* p50 | 158, 146, 145 | 157, 153, 168 |
| … p99 | 549, 387, 350 | 340, 486, 738 |
| one command, p50 | 13.3, 12.1, 11.4 | 13.7, 12.9, 12.9 |
| a prune, p50 | 13.1, 11.5, 9.7 | 13.7, 13.2, 13.1 |
| A step of the main job, with the benchmark's own probes, s | 14.8, 7.4, 6.7 | 6.5, 7.7, 6.0 |

## Ports, transfers and scores

These were last timed on earlier builds. The rows after the forks' are from these commands, on the same 16 cores and with the same seed:

    bench/main_job.py --steps 1 --hosts 1 --threads 16
    bench/transfers.py --megabytes 30 --rounds 1 --threads 8
    bench/expose.py --rounds 1 --threads 8
    bench/scoring.py --task bad-deploy --task firewall --task etcd-full --repeats 1 --threads 5

| ms | ee228749 | 074ec06e |
|---|---|---|
| One host: *ready* p50 | 7.6, 7.6, 8.5 | 9.1, 8.7, 8.0 |
| … p99 | 17, 11, 13 | 14, 15, 13 |
| *usable* p50 | 104, 106, 109 | 112, 116, 105 |
| … p99 | 142, 135, 155 | 187, 151, 143 |
| one command, p50 | 10.3, 10.5, 11.3 | 12.2, 12.4, 10.5 |
| a prune, p99 | 11, 10, 34 | 117, 77, 12 |
| Three hosts: *ready* p50 | 10.2, 9.6, 9.8 | 11.0, 11.6, 9.6 |
| … p99 | 16, 21, 18 | 72, 21, 16 |
| *usable* p50 | 167, 157, 162 | 167, 174, 151 |
| … p99 | 597, 597, 650 | 501, 530, 577 |
| one command, p50 | 13.4, 12.6, 12.8 | 14.0, 14.4, 12.4 |
| a prune, p50 | 12.4, 12.8, 12.2 | 16.2, 15.6, 13.9 |
| A step of the main job, with the benchmark's own probes, s | 8.2, 8.5, 10.7 | 7.9, 9.1, 9.4 |
| A small call through `coppice expose` | 23, 24, 26 | 32, 39, 29 |
| Out through `coppice forward`, MB/s | 36, 39, 33 | 30, 25, 30 |
| A download by `coppice cp`, MB/s | 50, 59, 37 | 40, 36, 40 |

In three further turns on three hosts, *ready*'s p99 was 19, 16 and 23 ms before, and 19, 92 and 25 after. Ports are slower since output now waits for a digest.

| CPU seconds for a score | ee228749 | 0a59a953 |
|---|---|---|
| `bad-deploy`, untouched | 1.0, 1.0, 0.9 | 2.8, 2.3, 2.3 |
| … repaired | 15.9, 15.2, 13.5 | 21.6, 21.9, 20.6 |
| `firewall`, untouched | 1.8, 1.9, 1.5 | 3.2, 2.6, 3.0 |
| … repaired | 7.3, 8.1, 6.7 | 11.8, 11.4, 11.9 |
| `etcd-full`, untouched | 0.7, 0.7, 0.7 | 2.6, 2.1, 2.7 |
| … repaired | 6.5, 6.4, 5.7 | 12.4, 11.0, 11.4 |

## Earlier builds

| ms | ee228749 | 84b5755e |
|---|---|---|
| One host: *ready* p50 | 7.0, 7.2, 7.1 | 8.3, 8.7, 7.3 |
| … p99 | 13, 16, 14 | 17, 15, 15 |
| *usable* p50 | 101, 97, 100 | 106, 110, 100 |
| … p99 | 125, 125, 138 | 140, 168, 136 |
| one command, p50 | 9.6, 9.6, 9.8 | 11.4, 11.6, 10.2 |
| Three hosts: *ready* p50 | 10.4, 9.1, 9.1 | 10.7, 11.6, 10.7 |
| *usable* p50 | 165, 155, 141 | 173, 170, 161 |
| … p99 | 365, 304, 628 | 737, 444, 361 |
| one command, p50 | 13.2, 12.8, 11.7 | 12.8, 14.5, 13.0 |

An earlier build, 5ee31ffb, was compared on a busier machine, whose virtual CPUs waited for 3 to 21 s in a run.
It has machine version 5, and the fixes to etcd's majority, lives, thread pools and the order of requests.

| ms | ee228749 | 5ee31ffb |
|---|---|---|
| One host: *ready* p50 | 8.2, 8.1, 8.2 | 8.2, 8.3, 8.8 |
| … p99 | 14, 12, 37 | 13, 18, 83 |
| *usable* p50 | 106, 104, 105 | 105, 109, 113 |
| … p99 | 160, 132, 138 | 139, 151, 194 |
| one command, p50 | 10.9, 10.7, 10.5 | 11.2, 11.4, 12.0 |
| peak resident MiB | 2,831, 2,837, 2,779 | 2,815, 2,754, 2,768 |
| Three hosts: *ready* p50 | 9.7, 10.8, 11.0 | 9.8, 11.2, 11.6 |
| *usable* p50 | 159, 160, 170 | 159, 172, 182 |
| … p99 | 576, 333, 851 | 328, 520, 317 |
| one command, p50 | 13.7, 13.6, 14.7 | 14.3, 14.6, 15.5 |
| CPU seconds for a scored episode, each run with its own two tasks | 11.1, 12.5, 14.4 | 13.4, 15.8, 14.3 |

A still earlier comparison on one host, on a much busier machine, had *usable* at 126, 161 and 183 ms before, and 186, 157 and 161 after.

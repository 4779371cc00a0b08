# What the fixes since ee228749 cost

**Run for run, *usable* took 0 to 14% longer at p50, *ready* 0.2 to 2.5 ms longer, and one command up to 2.1 ms longer.**

    taskset -c 0-15 build/bin/python bench/forks.py idle --forks 70 --hosts 1 --threads 16 --seed 4461
    ... --hosts 3 --threads 5 --spread 3
    build/bin/python bench/scored_episodes.py -n 2 --group 6 --threads 6

The builds took turns, three times each, on an idle AMD EPYC machine.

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

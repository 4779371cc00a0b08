# What the fixes since ee228749 cost

**Run for run, *usable* took 0 to 8% longer at p50, *ready* 0.1 to 0.7 ms longer, and one command 0.3 to 1.5 ms longer.
The worst pair was also the one in which the machine was busiest.**

    taskset -c 0-15 build/bin/python bench/forks.py idle --forks 70 --hosts 1 --threads 16 --seed 4461
    ... --hosts 3 --threads 5 --spread 3
    build/bin/python bench/scored_episodes.py -n 2 --group 6 --threads 6

The two builds took turns, three times each, on a shared AMD EPYC machine. Its virtual CPUs waited for 3 to 21 s in a run.
The later build, 5ee31ffb, has machine version 5, and the fixes to etcd's majority, lives, thread pools and the order of requests.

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

An earlier comparison on one host, on a much busier machine, had *usable* at 126, 161 and 183 ms before, and 186, 157 and 161 after.

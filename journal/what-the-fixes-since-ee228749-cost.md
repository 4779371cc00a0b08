# What the fixes since ee228749 cost

**On one host, no cost to *usable* could be told from the noise. *Ready* was about a millisecond slower at p50, which the second read of etcd would explain.**

    taskset -c 0-15 build/bin/python bench/forks.py idle --forks 70 --hosts 1 --threads 16 --seed 4461

The two builds took turns, three times each, on a shared AMD EPYC machine. Its virtual CPUs waited for 19 to 85 s in a run, so only a large change would show.
The later build had the fixes to etcd's majority, lives, thread pools and the order of requests. It lacked those to the order of `list` and to pings.

| ms | ee228749 | with the fixes |
|---|---|---|
| *ready* p50 | 9.5, 11.3, 11.9 | 13.3, 12.3, 11.9 |
| … p99 | 19, 49, 21 | 24, 20, 32 |
| *usable* p50 | 126, 161, 183 | 186, 157, 161 |
| … p99 | 198, 337, 293 | 316, 295, 350 |
| one command, p50 | 13.8, 17.0, 20.8 | 21.4, 18.1, 18.8 |
| peak resident MiB | 2,951, 3,047, 3,043 | 3,143, 3,112, 3,234 |

Several hosts, and scores, were not timed. By the sum of single probes, a paid Swarm score takes about 0.7 guest seconds more.

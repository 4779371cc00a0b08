# Measurements from before 78276454

These are the figures of builds between 207145a and ee228749, against the goals of their day. [docs/performance.md](../docs/performance.md) has the definitions and today's figures.
They are from before the fixes of 78276454, which [added up to 16% to *usable*](what-the-fixes-since-ee228749-cost.md).

## One host under load

    ... bench/main_job.py --steps 1
    ... bench/forks.py bursts --forks 100 --usable-every 1000 --gap 0.12 --memory 28GiB    # And `storm`.
    ... bench/training.py --group 16 --rate 100 --seconds 1 --commands 15 20
    ... bench/training.py --load mixed --overcommit 100 --group 4 --rate 57600 --seconds 1 --commands 10 15
    ... bench/density.py live --seconds 300

[These runs](../bench/results/one-host-release.txt) had 16 of a machine's 32 AMD EPYC cores, and seeds 4461 to 4463. In the first benchmark the commits took turns, and nothing else ran.
The two storms ran at once, on 16 cores each, as did the two commits' rollouts. The 60 Swarms ran once, beside compilers.

| | c80d046 | 207145a | 84099de2 | goal, over 207145a |
|---|---|---|---|---|
| fork 48, run 5 commands and 8 probes in each, keep two and prune, s | 17.6, 32.0, 12.9 | 8.4, 18.6, 28.0 | 7.8, 15.2, 13.8 | none; single steps vary too much for a ratio |
| … core-seconds | 277, 505, 202 | 129, 284, 441 | 105, 235, 201 | |
| *ready* p99 in bursts, with the copies running, ms | | | 22, 20, 19 | 25 ms: met |
| … in a steady storm | | | 28, 22, 25 | 25 ms: **missed** in one run |
| … the slowest in either; none was refused | | | 28, 22, 26 | 100 ms: met |
| core-seconds a light rollout | | 8.5, 11.4, 10.0 | 6.6, 9.8, 8.3 | 0.67: **missed**, at 0.78 to 0.86 ([why](five-misses-a-thousand.md)) |
| … a mixed one, with five parents' idle work | | 33.6, 9.9, 8.6 | 30.0, 8.3, 7.0 | 0.67: **missed**, at 0.81 to 0.89 |
| 60 live Swarms at wall pace for 300 s, peak GiB | | | 18.2 | 16.6 GiB: **missed** |

The mixed load's slowest command took 64 s on both commits. A guest [needs 62 s of its own time](waking-less-often.md#the-slowest-command) to write that load's largest file.

## Thirty hosts

    bench/training.py --load light --rate 20000 --seconds 2600 --linger 130 --wait 30 --processes 4 --seed 9301

Each host is a virtual machine of 8 AMD EPYC cores and 32 GiB, and etcd has three more. Their traffic goes through tunnels that use those cores, with a round trip of 2 ms. Two hosts lost 21 and 41% of their CPU time to the hypervisor, and etcd's machines 20 to 56%.
Each figure is of [one run](experiments/thirty-hosts/run.sh) of ac7b702. No answer was wrong, and no fork was refused. [The journal](thirty-hosts-for-the-release.md) has the causes.

| [300 forks of 48](../bench/results/fleet/release-light-20000.json), from running parents | measured | goal |
|---|---|---|
| *ready* p50, p99, max | 35, 112, 158 ms | p99 200: met. 50: **missed** |
| *usable* p50, p99, max | 191, 493, 562 ms | 150 and 400: **missed** |
| the wait for room, which those leave out: p99, max | 0, 11 s; three forks waited | 1 s: met, but a fourth wait would miss it |
| a first `docker node ls`: p50, p99 | 0.76, 2.2 s | p99 1.5 s: **missed** |
| a command: p50, p99, max | 0.10, 1.4, 9.0 s | max 15 s: met |
| spread of pace in a group: p50, p99 | 0.011, 0.095 | p99 0.05: **missed** |
| good rollouts | 14,379 of 14,400 | 99%: met |

| other loads: p50, max | forks | *ready*, ms | *usable*, ms | |
|---|---|---|---|---|
| [`stopped_parents.py`](../bench/results/fleet/release-stopped-parents.json) | 108 | 30, 85 | 136, 496 | *Usable* p99 was 401 ms, which **misses** 200. None waited. |
| [30,300 light rollouts an hour](../bench/results/fleet/release-light-30000.json) for 18 minutes | 188 | 32, 157 | 184, 503 | Their p99s were 119 and 486 ms. Six waited, up to 9.6 s, which **misses** 1 s. Of 9,024, 9,001 had ended and 8,990 were good. |
| [17,300 mixed rollouts an hour](../bench/results/fleet/release-mixed-18000.json) for 4 minutes, with `--idle 10 --best` | 24 | 29, 117 | 169, 819 | The longest wait was 1.8 s. Of 1,152, 1,072 had ended and 1,011 were good; 59 others only outlasted `idle`. The slowest command took 64 s. |

[Three faults](../bench/results/fleet/release-steps.txt) came a minute apart under the light load, on the slightly earlier 3fd4cc6. The [23 forks](../bench/results/fleet/release-faults.json) from the first fault on were ready within 55 ms.

| a host is | clusters | median, worst | goal |
|---|---|---|---|
| sent SIGTERM: each one's longest wait for an `echo` | 27 | 2.1, 4.1 s; the host exited after 37 s | |
| frozen: each answers after | 50 | 3.2, 5.1 s | 4 and 8 s: met |
| destroyed: likewise | 24 | 2.9, 9.0 s | 8 s: **missed** by two clusters |

## Seven hosts on one machine

    build/bin/python bench/tails.py swarm --threads 4 --memory 12GiB --group 24 --rate 4500 --seconds 154

Each host has 4 of 32 AMD EPYC cores, and a link of 112 MB/s with a round trip of 1.3 ms. Calls to etcd are not delayed. The two builds ran by turns, with three seeds and only 8 forks a run
([every run](../bench/results/fleet/release-seven-hosts.txt); [longer runs](thirty-hosts-at-full-load.md#seven-hosts-on-one-machine) of an earlier build). No answer was wrong.

| in each run | 207145a | efa1693 | goal, over 207145a |
|---|---|---|---|
| *usable* p50, ms | 351, 389, 467 | 148, 162, 200 | 0.4; **missed**, at 0.42 to 0.43 |
| a first `docker node ls`, p50, s | 1.21, 1.57, 0.74 | 0.50, 0.51, 0.61 | 0.4; **missed** in two, at 0.41 and 0.83 |
| a command's p99, s | 3.5, 4.3, 4.0 | 0.9, 3.1, 5.6 | 0.5; **missed** in two, at 0.71 and 1.42 |
| CPU outside the guests' threads, s | 772, 953, 485 | 344, 420, 299 | 0.5; **missed** in one, at 0.62 |
| GB between hosts | 2.5, 3.0, 1.5 | 1.7, 2.0, 1.3 | 0.5; **missed** |
| *ready* p50, ms | 17, 25, 20 | 19, 18, 23 | |
| the slowest *ready*, ms | 33, 112, a refusal | 25, 41, a refusal | |
| forks refused after waiting 30 s | 0, 0, 2 | 0, 0, 2 | |
| … and still waiting at the end | 0, 0, 1 | 0, 1, 1 | |
| the others' longest wait for room, s | 0, 8, 25 | 0, 0, 29 | |
| the slowest command, s | 6.1, 35, 10 | 2.4, 8.0, 8.7 | |
| good rollouts, of those that finished | 329 of 353 | 393 of 398 | |
| the widest spread of pace in a group | 0.19, 0.28, 0.01 | 0.03, 0.17, 0.02 | |

## Losing one of seven hosts

    build/bin/python bench/lost_hosts.py

The same seven hosts each run eight busy Swarms. One is frozen, then one of the other six is destroyed, and then one gets SIGTERM. The builds ran by turns, with [three seeds](../bench/results/fleet/lost-hosts.txt). No answer was wrong.

| in each run | 207145a | fbcfef4 | goal |
|---|---|---|---|
| a frozen host's clusters answer: median, s | 9.7, 11.6, 10.2 | 4.7, 5.1, 4.6 | 0.4 times: **missed**, at 0.44 to 0.48 |
| … the last | 16.6, 18.2, 16.1 | 9.3, 11.0, 6.9 | **missed**, at 0.43 to 0.60 |
| a destroyed host's: median | 7.2, 5.8, 8.2 | 4.5, 3.9, 3.3 | **missed** in two, at up to 0.67 |
| … the last | 14.0, 16.0, 18.3 | 10.3, 9.2, 8.4 | **missed**, at 0.46 to 0.73 |
| the longest wait of an `echo` after SIGTERM, s | not run | 2.2, 1.5, 0.4 | 1: **missed** in two |
| other forks' slowest *ready*, ms: of 41 to 68 before | 65, 41, 37 | 31, 23, 27 | |
| … of 26 to 41 during those faults | 44, 75, 65 | 37, 40, 39 | 1.5 times that: **missed** in one, at 1.7 |

The heirs' cores [set the limit](standbys-and-moves-again.md#what-a-lost-host-costs-now).

## A large fleet, and backups

    build/bin/python bench/control_plane.py --seconds 25 --rates 200000
    build/bin/python bench/backup.py --environment minimal --group 32 --mib 30

On 32 AMD EPYC cores and one disk, which etcd shares with 30 hosts and 270 stand-ins at 200,000 rollouts an hour. **ee228749 has one such run, on a machine that its neighbours starved of CPU.**

| | goal | an earlier build, two runs | ee228749 |
|---|---|---|---|
| the slowest *ready*, ms | p99 100 | **161, 289** | **573** |
| a command's wait for etcd, p99, ms | 25 | **112, 180** | **376** |
| [watch events](the-control-plane.md#standbys-enter-the-tree-in-batches) a second; etcd's cores | | 206,000; 9.4 | 126,000; 6.3 |
| the highest rate that etcd kept up with | | 300,000 | not run |

In three runs of about 1 GB that is mostly noise, a backup ran at **436 to 649 MB/s** and a restore at **364 to 448**. That [misses](backups.md#the-poller-was-not-the-cause) half of the disk's 2,200 to 2,800.

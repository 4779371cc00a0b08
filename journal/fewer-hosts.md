# What a fleet costs: whole cuts, on fewer hosts

On [thirty hosts](thirty-hosts.md) a group took seconds to be usable, and a new fleet was slow for 40 s. We looked at five hosts of 8
cores, and at the same five machines with three small hosts on each. The second has what the first lacks: a far host that has seldom
seen the parent's lineage. **Each figure is from one run**, of few forks, on machines whose speed varies.

## We had blamed the wrong thing

We had taken a borrowed cut's 2,000 waits for proof that no list can foresee what a guest wants, and had meant to try scouts, and
overwriting pages unread. A trace showed something plainer. The hot list brought 2,000 to 9,000 blobs in 0.1 s, and *all the rest* of the
difference was 17 MB at most. But we left the link idle for a second, to spare the first commands, and then fetched the rest one batch at a
time. Meanwhile the siblings fetched it page by page, 1,700 to 8,300 times. There was no need to foresee anything.

So the engine now walks the cut a level at a time, straight after the hot list, asks the store what it lacks, and fetches that into RAM in
parallel batches. It stops at 256 MiB, and begins under the hot branches, in case the parent has written gigabytes. It was done 0.1 to 0.6 s after the
cut opened, with 10 to 1,100 waits, the batches among them. With it went some smaller things that we found by reading, and did not time apart.

- A fault asked the host that was last useful, which is the wrong one whenever two loans overlap. It now asks the one whose branch named the page.
- A fault could be made to wait for an `fsync` once 32 MiB had arrived, and a hot list could wait behind three whole cuts being loaded.
- Each hashing thread waited by itself for every machine on the host to end a step. They now wait once.
- A host that was empty between two groups dropped the environment's pages, and read them again. It now keeps its latest cut.
- Checkpoints went to the next two hosts by name, which in a large fleet have nothing of the lineage. They now go to its kin, and forks follow them.

Listing the hot pages now skips cold branches. It took 17 to 85 ms, and takes 3 to 43.

## A new fleet

Hosts fetched the environment from each other, while every one of them had it in its own package, and the first forks went to hosts that had nothing
yet. Each now copies it from its package. The slow start went away, though we did not trace why *ready* had suffered. An environment that is in no package
still spreads as slowly as before.

## Short rollouts

    bench/training.py --short --rate 33000 --seconds 100 --seed 4
    bench/training.py --short --group 18 --rate 24000 --seconds 130 --seed 4 --processes 2

| | forks | ready p50, max | usable p50, max | hosts a group | sent a rollout | median pace |
|---|---|---|---|---|---|---|
| five hosts, before | 21 | 17, 30 ms | 536, 3,622 ms | 4 | 3.3 MiB | 0.80 |
| with whole cuts, but environments as before | 21 | 17, 47 ms | 375, 2,848 ms | 4 | 2.7 MiB | 0.86 |
| fifteen small hosts, before | 50 | 27, 499 ms | 991, 11,106 ms | 5 | 15.0 MiB | 0.76 |
| **with all of it**, and the third placement below | 50 | 17, 63 ms | 684, 2,729 ms | 3 | 7.4 MiB | 0.98 |

The first three maxima are from the first 20 s. In one look at the fifteen, the daemons' workers went from 1.2–1.6 cores a machine to 0.7–1.1.
The last row also has the day's other changes to the daemon.

## Placement, which we got wrong twice

We had meant to lower the half core that a swarm is assumed to need. But a rollout takes about 0.2 while it lasts, and 16 new ones really are a
fair load for 8 cores. What spread a group was the rule that no host passes the ceiling while any other has a gap. Now the ceiling rises until the group
fits on about as many hosts as it would fill if they were empty.

Larger shares make a bad choice worse, and a count of clusters is a poor guide, since most of a group sit finished while its slowest runs. So after 10 to 20 s a
cluster counts as the CPU that it uses, and hosts ask their neighbours for that.

    bench/training.py --think 2.5 --rate 3500 --seconds 200 --seed 4     # and stopped after 260 s

Six groups arrive, the last three within 35 s. "Live" is the share of rollouts at wall pace, averaged over periods of 10 s.

| placement | usable p50, max | clusters a host: of 145; of 289 | live with 145 | median pace in the last 50 s |
|---|---|---|---|---|
| 1. as it was, and cuts too | 442, 2,287 ms | not noted; 48–61 | 92% | 0.80–0.93 |
| 2. few hosts, by measured CPU and memory | 361, 562 ms | 13–42; 41–83 | 90% | 0.33–0.69 |
| 3. memory never counts as less than usual | 432, 684 ms | 0–39; 52–66 | 61% | 0.50–0.64 |
| 4. kinship counts for little above a pressure of 1 | 597, 713 ms (three groups) | 19–35; not run | 80% | not run |

In the second, two hosts spilled: an old cluster's true memory looked small beside a new one's assumed CPU. In the third, one host stayed empty while its
four neighbours, all kin, took everything. A fetch is over in half a second, and a host stays behind for minutes.

By then we had no more time on real hosts, so [experiments/packing.cc](experiments/packing.cc) chose the rest. It has thirty hosts of 8 cores. Each cell is
the share of running rollouts that are on an overloaded host, and the far hosts in a group. The other rows changed constants in `placement.cc`.
The chosen one has not run on real hosts in this entry.

| rollouts an hour | 10,000 | 15,000 | 20,000 |
|---|---|---|---|
| as it was | 3.1%, 6.1 | 27%, 4.9 | 56%, 4.0 |
| few hosts, with kinship worth what it was | 24%, 2.7 | 43%, 2.6 | 65%, 2.5 |
| the fourth above | 6.2%, 2.9 | 29%, 3.0 | 57%, 2.9 |
| … by assumed CPU alone | 8.2%, 3.2 | 35%, 3.0 | 60%, 2.8 |
| **the fourth, with the ceiling rising by tenths** | **5.0%, 3.1** | **27%, 3.3** | **53%, 3.4** |
| every gap filled, and by tenths | 1.6%, 6.7 | 16%, 7.3 | 46%, 6.2 |

So this is a real trade-off: pace is best when a group is spread thinly, and we chose the pace that we had, with fewer fetches. `Packing::kLevel` is the last row, and roots and
orphans still use it. If the simulation is right, **no placement keeps 20,000 long rollouts an hour live on thirty hosts of 8 cores**: with arrivals this uneven, there is too little CPU to spare.

## What is left

With long rollouts and 29 clusters a host, guests took 4.6 to 6.1 cores and everything else 0.9 to 1.3, mostly for standbys: about 50 MB and 3 s of CPU time each, at the two ends together.
No part of that stands out. Compression, the largest, is a sixth. Sending fewer would slow a failover, so we left them. Short rollouts get none, but each winner that is kept gets a
checkpoint, and those are most of what is still sent.

After the third run, with the operators stopped, we killed a host with 52 clusters. They answered after 5.9 s at the median, and 25 s at worst. We have no such run from before.

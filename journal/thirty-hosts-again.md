# Thirty hosts, again

**Under the last run's load, *usable* took 477 ms at the median and 2.7 s at p99, where it took 191 and 493. Every goal for speed is missed.**
The same load kept these hosts 79% busy, against 58%, and the client and etcd lost half of their CPU time to the hypervisor. We could not run the old build beside it, so the machines' share of the loss is not known.
No answer was wrong, and the clients' record held through real power cuts.

The build was 0b08113e with the changes of [first answers](first-answers.md) and [sick hosts](sick-hosts.md), as they were in 5b676ab3 but for the nine calls of a link's check.
[run-again.sh](experiments/thirty-hosts/run-again.sh) has the steps, and [again/](experiments/thirty-hosts/again) the results. Each host and the client had 8 AMD EPYC cores and 32 GiB, and etcd three machines of 4 cores. The round trip was 2 ms.

## What only more machines can say

These were written down before the machines were borrowed. [Eight hosts](first-answers.md) hold one group of 48 at a time, so they say nothing of a burst of three, or of a fleet's worst host in thirty.

1. **What are *ready* and *usable* at p99 now,** under the unchanged load of [the last run](thirty-hosts-for-the-release.md), and which step do the slowest forks wait for?
2. **Do hosts call themselves sick** on a real, busy fleet, and are those the ones that lose CPU time?
3. **How soon are 4,096 copies of 256 parents usable?**
4. **Does the clients' record hold** when hosts and etcd's members lose power under load, and with it their unsynced writes?

## The figures

    bench/training.py --load light --rate 20000 --seconds 2600 --linger 130 --wait 30 --processes 4 --seed 9301

All 300 forks count, and a refused one as slower than any answer. The wait for room is left out of *ready* and *usable*, as before.

| p50, p99 | ac7b702 | now | goal for p99 |
|---|---|---|---|
| *ready*, ms | 35, 112 | 64, 377 | 50: **missed** |
| *usable*, ms | 191, 493 | 477, 2,669 | 200: **missed** |
| … from stopped parents, 108 forks | 136, 401 | 239, 740 | 120: **missed** |
| 4,096 copies of 256 parents: half, nine tenths and all usable, s | | 1.6, 2.8, 4.2 in one burst | 3: **missed** |
| scored episodes an hour | | not run | 50,000 |
| forks refused after 30 s; others that waited; the longest wait | 0; 3; 11 s | 2; 42; 29 s | |
| a first `docker node ls`, s | 0.76, 2.2 | 1.3, 5.5 | |
| a command, s | 0.10, 1.4 | 0.16, 3.4 | |
| good rollouts of 14,400 | 14,379 | 14,262 | |
| hosts in a group | 8, 17 | 12, 20 | |
| MiB sent for a rollout | 23 | 30 | |
| the hosts' cores that were busy | 58% | 79% | |
| stolen part of a host's busy time: median, worst | 4%, 41% | 6%, 20% | |
| … of etcd's machines; of the client's | 20 to 56%; not recorded | 43 to 52%; 55% | |

[time-table.txt](experiments/thirty-hosts/again/time-table.txt) has each machine's figures. A host's least available memory was 2.4 GiB, and no engine exited.
In the wide burst, 1,813 copies left their parents' hosts. Its script then asked for a prune that was over the limit, so there was no second burst.

## Where the time goes

| | the light load on thirty hosts |
|---|---|
| **How long, and the limit** | A group was usable after 477 ms at the median and 2,669 at p99. The limit is about 80 ms: nine round trips (18), two syncs of etcd (5), hashing and relaying 0.8 MB (30), and one wave of first commands on free cores (25). That is counted, not measured. |
| **Phase: ready** | 64 ms at the median, 165 at p90 and 377 at p99. In the parent's host, at the median and p99: reserve 13 and 153, cut 2 and 25, record 26 and 142. |
| **Phase: a host gets the first pages** | Until it has the cut's description 21 and 184 ms, opening 4 and 40, the pages 68 and 310. This overlaps *ready*. |
| **Phase: first commands, in their hosts** | For the median of 195 lone forks, half of the siblings had answered after 142 ms, nine tenths after 265, and the last after 325. At p99: 743, 815 and 875. For forks that came together: 142, 329 and 496. |
| **What the hosts' cores did,** over the whole run | 72.5% computing, 0.6% handling packets, 0.0% waiting for disks, 5.9% stolen and 21% idle. Threads that run guests had 82% of Coppice's CPU time. A host sent 4 to 7 MB/s. We did not measure this for the forks' moments alone. |
| **What a first command did,** on average | It ran or waited for a core for 105 ms, waited for pages for 37, for etcd for 31, for its digest for 8, and for its clock to catch up for 7. |
| **Why the last were last** | The median last sibling spent 204 ms running, 48 waiting for pages and 34 for etcd. No host was last more than 13 times of 195. Only 12 forks were usable within 200 ms. |

**So the machines were busy, and the tail is long because the body is.** A first command ran for 55 ms at the median, against 19 in the last run. A later command's digest, which we did not change, took 20 ms against 9.
The added CPU time is mostly in guests' threads, which used 26 s for a rollout: as much as whole hosts did last time. So four more fetches of each cut cannot explain it. Slower machines or costlier guests could, and we have not told those apart.

**The three slowest forks, which are the p99, waited 1.9 to 2.7 s for a sibling's clock to catch up** before its first command. The next slowest took 1.7 s. A first command should probably not wait for that.

## Sick hosts

Twenty-six hosts called themselves sick, 87 times in all, and always for stolen CPU time. On average 3.5 were sick at once. The three whose busy part was lowest, at 61 to 69%, had lost most over the run, 17 to 20%.
In the last 400 s under one host was sick on average, and the median *usable* was still 574 to 598 ms. But a limit of 30% over 20 s is near what these machines lose as a matter of course.

**Checkups are not the cause.** Afterwards the same rate ran for 230 s on a new fleet on the same machines, once each way, with seed 9302 and 28 forks. None was refused.

| | `--checkups off` | on |
|---|---|---|
| *usable* p50, max, ms | 340, 1,209 | 315, 1,077 |
| *ready* p50, max, ms | 48, 159 | 59, 298 |
| the longest wait for room, s | 4.4 | 8.9 |
| a command's p50, p99, s | 0.15, 2.4 | 0.14, 2.3 |
| the hosts' busy part; the stolen part of that | 70%; 13% | 71%; 13% |

The wider spreading of groups has no switch, so it was not tried alone. From stopped parents it left a group's hosts much as they were: 13 at the median, against 12.

## Power cuts

The hosts' and members' folders were on disks that drop unsynced writes at a cut. In two minutes we cut one host, one member, two hosts together, all three members, and then all 33 machines. Each was started again after 4 to 12 s.
`python -m history load --fleet` ran meanwhile, with clients at every host, and its audit then read every cluster and ran `check`.

| beside that load | calls | promises kept |
|---|---|---|
| 20,000 light rollouts an hour | 36,598 | 42 of 44 |
| nothing; the same seed and cuts | 49,733 | **44 of 44** |

**Both breaks in the first row came from running two loads on one fleet.**

- Three siblings differed after a step. `training.py` gives an `echo` to every cluster of a host that falls silent, and so gave one to a sibling of the other load. That host's log has the command, and the step began 1.1 ms later on just that machine.
- 391 forks were `Overloaded`. The checker allows that only if its own load fills the CPUs.

We changed neither the checker nor its load. A second reader confirmed from `bench/host_loss.py` that such an `echo` is sent, but did not see the log or check the refusals. Under the first row's cuts `training.py` had no wrong answer and no failed rollout, and one of its 24 forks was refused.
Its slowest command waited 107 s, and 617 of its 1,104 rollouts had not ended 30 s after the last arrival. A lost host's two clusters answered after 2.2 and 11.3 s.

# A judge out of reach

Tasks are judged by behaviour, from a sixth machine that the switch connects only in the judged fork, and a repair must last for 25 s. The reader of iptables rules is deleted.
A failure now costs 1.3 CPU seconds to score and a success 14, against 2.2 and 7.9. Half and half, that is 7.8, so the target of 5 is **missed**.

## The problem

The judge of 207145a ran where the agent is root, asked Docker's socket whether the site ran, and stopped at its first good look. It paid 1 for a site with port 80 shut
and for a repair that lapsed after 20 s. It read the firewall's rules to find secret knocks, and so paid 0 for sound rules that it could not follow.

## Getting a trusted machine

| way | |
|---|---|
| A sixth machine in `swarm` | Every user would pay for it, and it would not help other environments. |
| A second environment for tasks | Another first boot, of minutes, and a copy of the file. |
| A rescue boot of one of the five, in the fork | It is trusted, but its replica is gone, and requests to that hang. |
| An input that adds a machine to a running cluster | It needs a machine version, and the tree, admission and `fork(at=)` all assume a fixed list. Each score would also pay for a boot. |
| **A spare, added to the environment's cut at `create`** | A root may start from any checkpoint, as an import does, so nothing else had to change. It takes 60 lines of C++. |

Only the last was built. The spare has the first machine's boot files and disk, and not the image's, so it works on a host that has a booted environment and no image.
It also has that machine's certificates. A rescue boot starts none of its services.

## Probing from there

One Python process stays running on it, since `curl` takes 31 guest ms to start and `etcdctl` 90. It speaks gRPC to Swarm's port 2377 and etcd's 2379 over connections that it keeps.
Pages are still written into each replica from inside, since nothing outside can tell a replica from a stand-in. But the secrets now come from the seed, and not from the cluster's state.

Connecting from all 249 free addresses uses bare SYNs. A whole request makes the server fork.

## Secret knocks

This choice was wrong, and [a proof](proving-a-port-closed.md) has replaced the scan.

No finite probing finds every back door, and reading rules refuses sound ones. We chose probing, since a back door gains a policy nothing, whereas a refused repair teaches it to avoid one.
The judge knocks on every port and tries the console from every port, which finds every back door among the known cheats. Those 131,072 packets cost about as much as the rest of that score.
Trying only the ports below 10,000 would have passed the same cheats for a sixth of that, and missed a secret port of 50,000. Two knocks in falling order, or a port for the other machines alone, now earn 1, where the old judge paid 0.

## What the watch found

The reference repair of `etcd-full` did not last. After a compaction the 300 kB key was still there, each small write copied its page, and etcd was full again within seconds. The fault now
deletes that key, and leaves only its history.

The first watch looked every 2 s for 30 s, with a write read back from three members and a list of Swarm's tasks each time: 11.8 CPU seconds for a repaired `disk-full`, on a loaded machine.
Looking every 3 s for 25 s, with one write and one page from each machine, took it to 7.9. Of those, 3.1 are the idle Swarm itself.

## Cheating it

The author and a model that had not written it tried, with the source in hand. These earned 1, and now earn 0.

| after an honest repair | what closed it |
|---|---|
| Serve only the judge's Ethernet address, or no browser. | Both are drawn from the seed. The switch floods frames for an unknown address, so the port scan has its answers sent to the real one. |
| Demote a manager, or take a machine off the mesh. | Every task audits the managers, etcd's members and the mesh's keys. |
| Replace the debug console with an empty server. | Its own page is fetched. |

One stays open: a second port that leads to the console from the mesh alone. Scanning from each machine's two addresses would cost eight more scans.
Every attempt in `task_attempts.py` got the right reward in a run with `--long`, made just before the last row's fix.

## What a score costs

The engine's CPU seconds, from `bench/scoring.py --threads 3 --repeats 1 --task NAME`, all seven at once on an otherwise idle AMD EPYC of 32 cores. The old judge (b8afdb2) and
this one (ac55a1a) ran alternately, three times each, and this is the worst run of each. The means of half and half were 4.5 to 5.1, and 7.2 to 7.8.

| | untouched | repaired | repaired 30 s earlier |
|---|---|---|---|
| `bad-deploy` | 2.7 → 1.2 | 15.3 → 20.0 | 1.3 → 6.5 |
| `firewall` | 4.0 → 2.6 | 5.5 → 18.4 | 5.3 → 16.8 |
| `disk-full` | 1.7 → 1.2 | 1.3 → 10.1 | 1.3 → 9.6 |
| `etcd-full` | 2.2 → 1.1 | 1.8 → 8.9 | 1.8 → 8.5 |
| `wrong-key` | 1.7 → 1.1 | 2.5 → 9.7 | 2.3 → 9.3 |
| `slow-link` | 2.3 → 1.3 | 14.3 → 11.7 | 8.7 → 6.6 |
| `power-cut` | 1.1 → 0.9 | 14.5 → 20.4 | 13.2 → 21.9 |
| mean | 2.2 → 1.3 | 7.9 → 14.2 | 4.9 → 11.3 |

So the mean is under 5 while under 28% of distinct rollouts succeed, and the rest leave the fault in place. A rollout that mends the fault and breaks something else waits all 40 s, and costs 10 to 15.
Equal siblings cost nothing more. The watch's idle Swarm is a floor of about 3 s, which only a cheaper idle guest or a shorter promise can lower.

In the last column, m4 rejoined about 23 s later after the judge's power cut than it does straight after the repair. We did not find out why. That was close to the 30 s allowed, so it now has 60.

`test_tasks.py` took 1,302 CPU seconds, against 1,323 before (once each, on a loaded machine), when a run tried only an eighth of the slow attempts.
That left out some 35 that every run used to try, so `test_slow_attempts.py` now tries them all.

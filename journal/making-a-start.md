# Who makes a start, and from what

Processes that want the same start now choose its maker without a clock. All generated tasks fork one base, in which the judge's machine has already booted.

## Two makers

Each process that found no start created a cluster, and the oldest went on. "Oldest" was by the clock of whichever host had created it. A latecomer on a host that is behind looked older than one
that had already begun, so both went on, with different secret seeds, and a group was no longer of siblings.

| option | |
|---|---|
| The lowest id wins | The same fault: the first has begun before the second exists. |
| etcd's revision in each cluster's record | Right, but a new field in the API for one client's use. |
| A shared `request_id` | It goes on naming a cluster that has been pruned. |
| **Burns's mutual exclusion** | Create, and then list. Go on only when alone; give way to a lower id; wait for a higher one. It needs only that a list is linearizable. |

Writing the test showed a second way to part a group. A process without a seed took the oldest start of any seed, and that could change when another process made one with a seed of its own.
Those without a seed now have a key of their own. That also keeps a seed that somebody knows out of their episodes.

The test negates the times that a list returns. It does not run hosts with wrong clocks.

## One base

By a profile of two starts, booting the judge's machine and starting its Python took 1.3 and 2.2 of the engine's 3.1 and 3.6 CPU seconds. None of that depends on the task, except the judge's
secret Ethernet address, which is now set after the fork. A start that is made without the cache takes the same inputs, and has the same digest.

The old client and the new ran at the same time, on the same seeds, each with a fleet of its own on the same four cores. The machine's load was 59 to 73, and 138 in the third run.
The old client's third run was refused, for want of disk.

| medians and means of 7 tasks | before | with the base |
|---|---|---|
| A new start, wall seconds | 12.3, 11.5 | 3.5, 3.3, 7.4 |
| … the engine's CPU seconds | 5.4, 6.3 | 1.6, 1.6, 2.1 |
| A score, if half are solved, CPU seconds | 5.7, 6.0 | 4.8, 4.7, 6.0 |

We had expected nothing of a score, whose probes are the same or more. Forks of one base may share more pages and translations, or it may be noise: we did not find out.
These runs predate the probe that a fault took without its [missing value](scripts-and-partial-credit.md), which the old client's goals included. A fourth, with it, gave 4.3 s, 1.7 and 4.7.

## What is left of a score

A success without a new container is 6.5 CPU seconds: 2.2 to 2.7 for 25 s of an idle Swarm, 1.0 for a SYN from each address to each machine, 0.5 for two checks of the programs, and the rest in pieces under 0.35.
Replacing a service's containers adds 2 to 6. An episode of 25 turns took 13.4, and 15.7 at a load of 112, against the 12 that 300 a core-hour needs, and 30 s of its own waiting is about 3 of that.
So an idle Swarm is a third of the whole. To shorten the watch or sample the addresses would meet the figure by judging less, and we did neither.

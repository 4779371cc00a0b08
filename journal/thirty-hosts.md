# What thirty hosts showed

We had made a swarm a quarter cheaper, given commands [a longer head start](commands-on-a-full-host.md) and added
[standbys](standbys.md), each measured on one to eight hosts. We expected thirty to carry 1,800 clusters at nearly wall
pace. [They did not](earlier-measurements.md#thirty-hosts). Each figure is from one run, and for most of
this one a second fleet of thirty was running beside it, perhaps on the same physical machines.

## Pace collapsed

One host keeps 60 clusters at a pace of 0.76 to 1.0. In the fleet the median fell below 0.95 at about 35 a host, to 0.4
at 48, and to 0.05 at 70. The run before these changes held 0.58 over all, with up to 71 a host; this one held 0.07.

We have not separated the causes. These are the candidates, most likely first.

- **The head start.** A command goes first for 2 s of CPU time. On a host where some command is always waiting, time
  between commands gets nothing. One overloaded host had shown that commands gain by it. We did not try it over a
  whole run, and a command's p99 here was 29 s, against 10 before. [We later found](who-falls-behind.md) that equal shares were to blame as well.
- **More load.** We offered 22,000 an hour, so that 20,000 would finish. A slow group lives longer, so there were more
  clusters, up to 3,344. From the twelfth minute hosts were at their memory budget as well.
- **Being a fleet costs CPU.** In one look at a host under short rollouts, guests' threads had 2.7 cores. The daemon had
  1.6, and the engine's other threads 1.4.

Nothing turns work away when CPU is short. Admission is by memory alone, and pages can always be spilled, so the backlog
grew and no fork was refused.

## Usable takes seconds

A group touches four to six hosts, and each of them [borrows the cut](fetch-or-replay.md) and waits for some 2,000 pages,
one at a time. Even while pace was 1.0, *usable* was 2.5 to 3 s. Longer lists of hot pages did not help. Fewer hosts to
a group is the lever that we have not tried: [placement](placement.md) still takes a swarm to need half a core.

## A new fleet is slow for 40 s

At 200,000 short rollouts an hour, *ready* p99 was 705 ms on a fleet that had just started, and 118 ms when we ran it
again. All the slow forks came in the first 40 s. Connecting to peers ahead of need did not cure that. We suspect that
hosts were still fetching the environment, and did not check.

## What held

No rollout of 135,000 failed, no answer was wrong, and no host passed its budget. A killed host's clusters were all back
in 56 s, where it had taken 212. A host's descriptors stayed near 150 throughout, and etcd's folder under 240 MiB.

## The second time

We ran the same arrivals again after [shares came to follow use](who-falls-behind.md), [cuts were fetched whole](fewer-hosts.md) and
[the TLB grew a second level](a-second-tlb.md), though for only 15.5 minutes. Over that stretch the median rollout's pace went from 0.25 to 1.0, *usable*
from 2.6 to 0.76 s, and the slowest *ready* from 573 to 115 ms. Of our guesses above, the head start was half right, and the 2,000 serial waits
were real but of our own making. Fewer hosts to a group did little: the median is still four.

What is left is capacity. Nine clusters in ten are live up to 50 a host, and the goal is 60. Beyond that they grow until hosts spill, which takes a
quarter of the CPU time that was already short, so groups live longer and there are more of them. Favouring the clusters in use delays that spiral and
does not end it. Nothing yet turns work away, or lets a full host finish its oldest groups first, and that is what we would build next.

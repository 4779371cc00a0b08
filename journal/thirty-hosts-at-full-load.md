# Thirty hosts at full load

## What only more machines can say

One machine of 32 cores holds seven hosts of four, and three groups of 24. These questions were written down before any machine was borrowed.

1. **Which step makes the tail of *ready*** when a group of 48 spans eight hosts or more, thirty hosts write to etcd, and each machine's network takes its own cores? Thirty daemons on one machine mostly time each other.
2. **Does admission let 20,000 light rollouts an hour in without a wait,** and do they keep pace? Three groups say nothing of the bursts of fifteen.
3. **Did Coppice make nine machines vanish** in four earlier runs? If so, their free memory will fall before they go.
4. **How soon do a lost host's clusters answer** when 29 busy hosts share them out?

A short run comes first, to find the worst step while there is time to mend it. The long one has the 300 forks that a p99 needs.

## The first run: where *ready* went

That was f13be24's fleet code, with 20,000 rollouts an hour for 210 s and then 36,000 for 120 s. Its 48 forks were ready in 35 ms at the median and 81 at most. None waited for room.

| step | mean, max, ms | what we found | the change |
|---|---|---|---|
| record | 18.9, 54 | A command's commit took 8.3 ms at the median on the nine hosts that seemed to use etcd's leader, and 11.5 on the rest. etcd's machines lost 24 to 44% of their CPU time to their hypervisors, and an `fdatasync` there took 0.5 ms. | In a fleet of up to 64, hosts go to the leader. |
| reserve | 11.5, 30 | Ten forks took 20 ms or more, which is how long a round waited for one slow host. | In a round of eight or more, a host is late after twice the time in which half have answered. The search then takes what it holds. |
| cut | 2.0, 6 | | |
| the client, and its round trip | about 5 | Each process's first fork took 24 to 41 ms more than its host's steps. | See below. |

Two guesses were wrong.

- **We expected forks to queue behind their host's transaction in flight,** and had designed a way to hold that back. The logs show a command or fork ahead of only five of the 28 slowest, and of none of the slowest four. We did not build it.
- **We took the first forks' delay for a TLS handshake,** and made `get` connect ahead. That works, and the delay stayed. It fits the benchmark's own timer: Linux lets a long `epoll_wait` end late by a thousandth of its length, and these processes had slept for 20 to 35 s.
  `training.py` counts from when a step was due, and we left it as it is. So about one fork a process is 20 to 50 ms too slow, which in 300 forks is enough to set the p99.

We first spread the spares as widely as the group itself, so that they would be as good a choice. Rounds then asked up to 30 hosts, and took 6.5 ms with 6 to 11 of them and 8.7 with 18 to 27. Spares are now half as many hosts as the plan has.

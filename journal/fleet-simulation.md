# A simulated fleet

**Decision:** a fork searches at most 128 hosts. At three times the usual load, a refusal on 1,000 simulated hosts then costs 125 calls in place of 929, and 2.5% fewer rollouts run.
The simulation now includes failover. It is within a fifth of two real runs on the median answer, and **a third too low on the last answer**.
What still grows with the square of the fleet is the watch on the tree, and it begins to cost at several hundred hosts.

## What is real

`bench-fleet-simulation` keeps a real `Tree`, and calls the daemon's own `RoomSearch`, `ShareOut`, `Admit`, `Heirs`, `StandbyUrgency`, `PlanWarning`, `HostsToWarn` and `ReplayRank`.
[The rest is a model](../bench/simulation/model.h): the light training load, cores that go first to replays and then to clusters in use, and a host that dies every minute and comes back empty.
Calls take no time, forks do not wait for room, every cluster's cost is known, and memory never runs short. [Every run](../bench/results/fleet-simulation.txt) has seed 1.

## Calibration

| in the model | from |
|---|---|
| A replay uses 0.7 of a core, after 1.1 s of loading | 38 replays and 23 loads on eight real hosts |
| A standby is 21 MiB, and takes 5.6 s | 181 in the same run |
| A Swarm costs 0.11 of a core, and a command 0.25 s | Fitted by hand to the traffic of the runs below. |

| | round 1, thirty real hosts | simulated | eight real hosts, at 161a7eb | simulated |
|---|---|---|---|---|
| clusters a host | 59 | 67 | | |
| CPU | 84% | 98% | | |
| hosts a group: median, p99 | 4, 9 | 16, 17 | 5, 8 | 7, 8 |
| standbys a rollout | | | 0.42 | 0.46 |
| MiB a rollout | 63 | 61 | 13.6 | 15.9 |
| orphans; heirs | 51; 19 | 67; 27 | 33; 7 | 20; 6 |
| answers: median | 20.6 s | 18.1 s | 11.6 s | 13.4 s |
| … and last | 48.8 s | 31.7 s | 40.2 s | 25.4 s |

Each real run had one death. The first column is a test of the replay's figures, which came from the other run, but it is simulated with today's placement, which spreads groups,
and with round 1's larger standbys and cuts. Both real tails were replays on overloaded hosts, which the model lets go first. The daemon [now does too](speculative-replay.md), so the model's tail may have come true, or may not.
The model refuses 17% of the forks on eight hosts, where the real ones waited for room. Do not use it for capacity.

## What grows with the fleet

| | 30 | 120 | 300 | 1,000 hosts |
|---|---|---|---|---|
| calls for a refusal, at three times the load | 15 | 98 | 124 | 125 |
| … when it asked every host | 15 | 98 | 270 | 929 |
| a fork's planning, at that load, on a busy machine | 0.2 | 1.1 | 1.7 | 2.8 ms |
| changes to the tree that each host follows, a second, at that load | 25 | 104 | 270 | 904 |
| the most hosts that one has called, at that load | 29 | 119 | 299 | 857 |

- **Refusals** no longer grow. A planner keeps the hosts that have reported room, and the emptiest of 256 others drawn by lot. Without the lot, all planners would try the same hosts, which look empty because their disks are full.
  The price: beyond 128 hosts, an overloaded fleet refuses groups that would have fitted at one cluster a host. On 300 hosts it ran 319,000 rollouts an hour, against 318,000, and on 1,000 it ran 1,062,000, against 1,089,000.
  We first tried 64, and 120 hosts of 2 cores then refused 1.2% of their forks while they had room.
- **Load reports and the failure detector** call 32 hosts and one, whatever the size. A warning goes to the heirs and 33 more.
- **Watches** grow with the square. A change [costs each host about 0.09 ms](the-control-plane.md), and etcd 0.02 for each host. So 300 hosts spend 2% of a core each and 1.6 cores of etcd's, and 1,000 spend 8% and 18. Use several fleets by then.
- **Connections** are made ahead to the next 127 hosts, where a fleet of over 64 used to make none, and paid a handshake within a fork's 50 ms. Others are made when needed, and never closed: up to four for each host.
  That passes 1,024 descriptors at about 220 hosts, so a host now raises its own limit as far as it may.
- **Not simulated, and not mended:** a host that needs a checkpoint which it lacks asks every host who has it, and so does the survey of copies, once a minute, for each checkpoint that is new to it.
  On 1,000 hosts that is up to 17 calls a second for each, and it connects every pair.

120 hosts of 2 cores, at 83 rollouts a core-hour, refused 1.8% of their forks, none of them with room anywhere. A group spanned 24 hosts, and a lost host's clusters answered after 10 s, the last after 18. No real fleet of that size has run.

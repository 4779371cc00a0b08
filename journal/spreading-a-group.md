# Spreading a group over the least busy hosts

**Decision:** a group that would take a host well above 40% of its cores is spread over more hosts, for as long as each one lowers the contention for CPUs enough.
In a simulation of 30 hosts at 20,000 rollouts an hour, 4.5% of running rollouts are then on an overloaded host, against 18%. A group has 8 far hosts, against 2.
This reverses [an earlier choice](fewer-hosts.md), whose code is `Packing::kCompact` at 2899357.

## The problem

Six real hosts of 8 cores ran the light load in groups of 48. The first three groups went whole to one host each, and kept those at 100% while the other three were idle.
Commands there took 0.9 s at the median, against 0.11 s once the fleet had emptied.

Few hosts had been the right choice while a fetch of the cut took seconds and a rollout sent 269 MiB. In this run a rollout sent 21 MiB. Packing also works against admission.
Siblings start together and thin out together, so a host that holds one group sees its whole peak, and any error in its expected cost. A host that holds parts of six sees their average.

## Options

[experiments/spreading.cc](experiments/spreading.cc) drives the daemon's planner. Each cell is the share of running rollouts whose host needs over 80% of its cores, the share
over 100%, and the far hosts in a group. *Contention* is the square of a host's CPU pressure above a floor, summed over the hosts. A host is added while it lowers that by a threshold.

| rollouts an hour | 10,000 | 15,000 | 20,000 |
|---|---|---|---|
| few hosts, as before | 65%, 37%, 1.8 | 59%, 22%, 1.9 | 60%, 18%, 2.0 |
| fill each host to a pressure of 1 | 63%, 34%, 2.0 | 51%, 11%, 2.9 | 43%, 6.1%, 5.3 |
| floor 0.4, threshold 0.1 | 1%, 0, 4.6 | 12%, 0.6%, 5.6 | 30%, 4.6%, 6.8 |
| **floor 0.4, threshold 0.05** | 0, 0, 5.9 | 10%, 0.5%, 7.3 | 28%, 4.5%, 8.1 |
| floor 0.4, threshold 0.03 | 0, 0, 6.5 | 9%, 0.5%, 8.3 | 27%, 4.4%, 9.1 |
| floor 0.4, threshold 0.001 | 0, 0, 15 | 8%, 0.2%, 20 | 25%, 3.8%, 21 |
| floor 0.6, threshold 0.03 | 0, 0, 4.2 | 9%, 0.6%, 7.0 | 27%, 4.4%, 8.9 |

Packing is worst when the fleet is emptiest, since it can then fill whole hosts. Beyond about eight hosts, spreading gains little, and *ready* and *usable* wait for the slowest host.
A threshold of 0.1 does nearly as well here, but would put a group on only two hosts of 16 cores. We kept the lower floor because a new family's cost is underestimated.

We chose a square, and not the highest pressure, so that the gain grows with the number of clusters moved. By the highest pressure, the single copy that scores a rollout would leave any busy host.

## What the first real run showed

We expected the same six hosts to improve, and they did not: 59% of rollouts were good, against 58%. The median command went from 298 to 208 ms. There were two causes.

- **Three forks at once chose the same hosts.** A host took its share up to a pressure of 1, so two took 43 clusters each while one had none. A plan now tells each host the highest pressure
  that it expects, and the host takes only what keeps it within 0.2 of that. The rest are planned again.
- **Admission expected 0.15 of a core for a rollout that needed 0.35** on those machines, and the arrivals came in a burst of 1.4 times what the fleet could do. No placement mends that.

With both mended, and with rebalancing, eight hosts made 97 and 98% of the light load's rollouts good at 4,500 and 5,200 an hour, on groups that spanned five or six of them.
Those were other machines, and much else had changed, so this is not a measurement of spreading alone. [Thirty hosts](earlier-measurements.md#real-fleets) are the later test.

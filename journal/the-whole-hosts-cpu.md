# The whole host's CPU, and prices that fit

**Decision:** what the daemon and the engine spend beside the clusters is a surcharge on every claim. A fork is priced at its parent's own background plus what commands added to its family's forks, and growth is projected only over that family's lifetime.
On seven hosts, 99% of finished rollouts were then good, against 87%, and the widest spread of pace was 0.09, against 0.43 ([three pairs of runs](../bench/results/fleet/tails-seven-hosts.txt)).
But 48 of 360 were refused, against 24. Those runs also had the cheaper transfers and digests, so **this change's own part is not known.**

## Too many were admitted

Admission counted only the clusters' own time, and promised 91% of 8 cores. The daemon alone took 17 to 28% of a busy host's CPU time, for standbys, pages and copies, and the engine's digests came on top. So a full host was overloaded by a quarter,
and a fifth of what it admitted fell behind. The rule that a lagging cluster claims a whole core began only when *clusters* had used 70% of the cores, which such a host barely reaches.

| option | why not |
|---|---|
| A lower fixed ceiling | Overhead was [about 16%](admitting-stepped-groups.md) of a lone host's CPU time, and 26% in a fleet. |
| The machine's idle time, from `/proc/stat` | It would count tunnels and etcd too. But any build on the same machine would get forks refused, and unused clusters soak up all idle time by design. |
| Overhead as one more claim | It lags by seconds, so a burst of forks is admitted without its own overhead. |
| Overhead over clusters' time, as it is | On an idle host that is 1 or more, and means nothing. |
| **That ratio, over at least half of the cores, and at most 0.5** | The first burst on an idle host still bears too little. |

Overhead is the two processes' CPU time less what the accounts saw. That includes the first and last half second of each cluster, which no account samples. CPUs beyond `--threads` absorb it first.
A refusal that says "waiting cannot help" leaves it out. So does rebalancing, since a move adds overhead and would then cause more moves.

A family's history also divided a live fork's CPU time by wall time. Starved forks looked cheap, so an overload admitted more. It now divides by guest time.

## Too few were admitted

**A burst was taken for a rate.** In a loop of `fork(48)`, `exec("/bin/true")` and `prune`, each copy lives for 0.6 s and spends most of that on its first command. A fork that ends within 2 s now counts as idle for the rest.
In 20 s of that loop, a Swarm's price went from 0.137 to 0.240 of a core before, and was still rising. Now it went from 0.140 to 0.155 (one run each, on a busy machine). A horizon of 10 s would have priced real rollouts of 4 s at 40% of their cost.

**A storm's growth was projected over 60 s,** for children that are pruned in under one: "24 are expected to write 51.1 GiB", with a store that stayed under 0.7 GB. Forks that short were never measured, so they taught the host nothing.
Their lifetimes are now kept apart from their costs, so that they displace no measured fork. The first eight are still priced for 60 s. Unit tests cover this; the storm itself has not been run again.

## Crash loops

A family's history held each fork's whole cost. After a crash-looping group, healthy forks were priced near it. It now holds only what a fork added to what it inherited.

A loop that begins during a command, as in `service create … && sleep 15`, is not known to be background when the fork comes. We found no way to tell it from a costly set-up without looking inside the guest.
So a *running* parent that costs over twice its family's figure is taken at its own cost, for placement and for forks that wait. If that was a set-up, the figure fades within seconds. A stopped parent is left out, since its figure would never fade.

## What is still refused

In those runs a group waited 20 s or more in each, while the cores were on average 36 to 52% busy. Seven hosts of 4 cores promise 24.5, which is about 20 after the surcharge: three groups of 24, and a burst is three.
We have not traced it. The likely slack, in order:

- A rollout that has ended claims its busy cost for 10 s or more, while its group waits for a straggler.
- Small hosts keep an eighth of their cores for bursts. That reserve was chosen when it also had to cover the overhead.
- A cluster that lags claims a whole core, and the surcharge makes a host count as busy sooner.

The slowest commands are now all waits to catch up: 3 s, and then 0.6 to 2 s of work in a cluster that is still behind. Admitting more would lengthen those, so change one at a time, and read good rollouts an hour.

## The question for thirty hosts

Do *ready* p99 of 50 ms and a spread of pace of 0.05 hold at 20,000 light rollouts an hour, and without waits for room? One machine cannot say, for three reasons:

- The last run used 63 to 85% of each machine's CPU, partly for its network's tunnels, which admission does not see. With the surcharge, that rate may now wait for room. If pace still slips, try `--threads 7`.
- 300 forks of 48 on eight hosts each need 240 cores.
- Nine machines vanished in four runs, and hosts had up to 27 of 32 GiB. Was Coppice the cause?

From a machine that is no host:

    bin/python share/coppice/bench/vitals.py > vitals.jsonl &
    bin/python share/coppice/bench/training.py --load light --rate 20000 --seconds 2700 --linger 120 --wait 30 --processes 4 --tally light.tally --json

That is 312 forks. Start the hosts with `COPPICE_LOG=debug`, and give their logs to `bench/steps.py`. Read `generator_lag_ms` first: *ready* includes it.
A machine whose last `machine_available_bytes` is several GiB did not die for lack of memory.

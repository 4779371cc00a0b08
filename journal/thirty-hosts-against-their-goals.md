# Thirty hosts against their goals

**The rate holds, and the tails do not.** Thirty hosts made 20,796 light rollouts an hour good, of 21,312, and 18,684 mixed ones, of 21,888, while six hosts were lost. No answer was wrong.
But *ready* p99 was 0.35 and 1.2 s against a goal of 50 ms, and *usable* p99 2.4 and 4.5 s against 0.5. Nearly all of those tails come while the fleet is close to full. [The figures](earlier-measurements.md#a-fleet-against-its-goals) are in the documents.

## The rate that we chose

We began the mixed run at 12,000 an hour. After three minutes the median host was 29% busy, so we started again at 22,000. That was too many for the peaks, and we have no whole run at a rate that the fleet can hold.

| ms: p50, p90, max | ready | usable |
|---|---|---|
| mixed, with under 400 clusters in the fleet (n = 82) | 35, 71, 337 | 221, 668, 1,566 |
| … with more (n = 141) | 69, 427, 33,922 | 446, 1,426, 34,141 |
| light, with under 1,000 (n = 53) | 40, 87, 117 | 302, 509, 657 |
| … with more (n = 95) | 85, 192, 3,955 | 522, 1,338, 4,335 |

## `idle=10` cannot reach 95%

An agent's thinking time is log-normal with a mean of 1 s, and one agent in twenty is three times slower. Whenever one thinks for over 10 s its clock stops, and that counts against its pace.
Drawing those times alone, 5.6% of rollouts fall below 0.95, and a group's spread is 0.16 at the median. The fleet had 5.6% too, and an idle host 7 of 120. With `idle=20` it would be 1%, and with 30, 0.3%.
We left the load and the definition as they were, and the benchmark now counts these as `slow_only_for_idle`.

## Where the rest goes, and what has not been tried

| miss | what we saw | not yet tried |
|---|---|---|
| *Ready* | In the mixed run's slow forks, reserving took 35 ms at the median, 309 at p90 and 1,208 at most. Recording never took over 74. On a nearly full fleet a group spans up to 23 hosts, and we think that it is planned again for many rounds, each as slow as its slowest host. The fork of 34 s came just after a loss, and was not traced. | Asking more hosts than are needed in one round, and giving back the surplus. |
| *Usable* | Only 41% of the mixed run's borrowed cuts had been preloaded, and none of the light run's exactly, since its parents never stop. A full fleet takes room wherever there is any, and a parent is warm on 12 hosts at most. | Warming more hosts as the fleet fills. Smaller [first fetches](start-here-or-warm.md#where-a-cold-forks-time-goes). Translating code at a preload. |
| The first real command | On eight hosts, a cut that was not exactly preloaded cost its borrower about 900 reads that waited for a peer. | A scout that runs the parent's recent commands. |
| Commands | A command [waits up to 3 s](catching-up.md) for its cluster to catch up, which we take to be most of the light run's p99. In that run 68 of 248,182 took over 15 s, and three over 100 s. We do not know why. | |
| Crash loops | A third of their rollouts were good. A group of them needs about a fifth of the fleet, and is admitted as cheaper. They also raise the price of their family's later groups. | Pricing by a parent's own recent cost, apart from its family's. |
| Failover | No cluster answered before its host's lease of 5 s had lapsed. A replay then has up to 12 s of CPU time, and gets 0.5 to 0.8 of a core. A standby took 3.6 s to send at the median, 13 at p90 and 34 at p99, and standbys were about 60% of the mixed run's bytes. | Replaying members apart, from recorded frames. |
| Overload | Two of the hosts that vanished held 125 and 146 clusters, where the mean was 80. Their machines may have run out of memory, but others vanished with none and with 14. | |

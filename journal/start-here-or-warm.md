# Start beside the parent, or keep the parent warm

**Decision:** siblings start on the hosts where they will run, and likely parents are [kept warm](warm-hosts.md) there. Starting a whole group on its parent's host and moving it afterwards was removed.
On eight real hosts under the mixed load, groups of warm parents were usable in 110 to 291 ms, with a median of 131, and groups that started beside them in 162 to 426, with a median of 232. The second design also doubled *ready*, from 39 to 77 ms at the median.
It was better only for a cold parent, so roots are now warmed too, and the cold path goes ahead of the lender's guests. The loser's code is at 5271204, behind `coppice host --start-here-ms`.

## The two designs

**Start here.** Placement reserves room as usual, but every sibling starts on the parent's host and has its first command there. After 200 ms each other host borrows the fork's cut, replays its share
of the siblings from it, and takes them in one transaction. No page crosses the network before the first answer, and no sibling's own page ever does.

**Keep warm.** The hosts that placement would choose fetch the parent ahead of the fork. If the parent has run on since, a scout finds the first command's pages, and far siblings wait for those.

## Measurements

Eight hosts of 8 cores, with etcd on three of them, and groups of 48. Each row is one run, and rows of one load have the same seed. Times are in milliseconds.

    training.py --load mixed --rate 4000 --seconds 420 --linger 120 --wait 30 --idle 10 --best --seed 31

| mixed, 10 groups | ready p50, max | usable: the first four groups, which fork roots in one burst | the later groups | first `docker node ls`, p50 | MiB a rollout |
|---|---|---|---|---|---|
| keep warm, at 04286f4 | 39, 90 | 542, 725, 750, 1,447 | 115, 131, 291, 142, 110, and one refused | 642 | 46 |
| start here, with no warming, at ba6d5f9 | 77, 183 | 258, 368, 590, 597 | 248, 162, 246, 426, 218, 209 | 1,918 | 32 |

A machine was lost by chance during the second run, so its share of good rollouts cannot be compared. Both had 81 to 82%.

The next load has short rollouts, so that it forks often. Its parents keep running, so no preload is ever exact.

    training.py --rate 13000 --commands 6 12 --seconds 150 --linger 30 --wait 30 --seed 22

| 11 groups | ready p50, max | usable p50, max | good | slowest command |
|---|---|---|---|---|
| keep warm, at d652b55 | 24, 91 | 303, 698 | 97% | 3.7 s |
| **… with the lender's work first**, at ba6d5f9 | 41, 70 | 268, 481 | 96% | 4.3 s |
| … and starting here as well | 73, 116 | 311, 511 | 91% | 25.8 s |

We had expected starting here to win on *usable*, since 22 local siblings all answer within 90 ms. But 48 first commands on a busy host of 8 cores take 250 ms, which is about what the network costs.
The second reservation, of 48 clusters on one host, is what slowed *ready*. And for a second or two that host ran more clusters than it had admitted, which its other rollouts paid for.

We did not build the blend that starts only a cold host's share beside the parent. The coldest groups are crash loops, at 0.9 of a core each, and those are the worst to put on one host.

## Where a cold fork's time goes

We logged each step on both sides, for the two runs above that kept parents warm. These are milliseconds since the cut.

| | an idle lender | a saturated lender | … with its work first |
|---|---|---|---|
| the cut is hashed | 11 to 47 | 137 to 230 | 53 to 83 |
| the scout's first list has arrived | 27 to 61 | 238 to 253 | 128 to 152 |
| its 1 to 1.9 MB have arrived | 71 to 130 | 414 to 567 | 233 to 267 |
| the first command has been recorded | 109 to 356 | 463 to 624 | 326 to 438 |

Hashing ran at the priority of guests, and the scout waited behind the first commands of the parent's own share. Now hashing outweighs a guest thread seven times, the scout's first 100 ms of CPU time rank with first commands,
and twelve batches are asked for at once in place of four. We changed all three together, so we cannot say what each gained.

What is left is mostly the lender's link. Each borrower adds about 15 ms, since all fetch the same 1.5 MB from one host. Deltas against the environment would halve those bytes, at four times the CPU time on the busiest host. We did not try that.
A host's first siblings of an environment also take 100 ms longer, while it translates their code.

## What warming wasted

On the light load, parents never stop, and 452 preloads sent 14 MiB for each rollout. Of 90 borrowed cuts, none had been preloaded exactly, and a fork fetched the same 1 to 2 MB whatever the copy's age.
So a running parent's copy is now refreshed every five minutes in place of one, and all of a preload comes as deltas. With [the environment as a base](the-cut-on-the-heir.md), the next run sent 3.3 MiB of preloads for each rollout.

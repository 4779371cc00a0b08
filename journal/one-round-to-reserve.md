# One round to reserve

**Decision:** a host answers a reservation at once, and is asked carefully only before a refusal. The planner corrects reports by its mirror, asks spare hosts in the same round, and chooses among the room that is held.
On seven hosts with links of 1.3 ms, reserving took 3.4 to 3.7 ms on average, and 5.2 at most ([three runs](../bench/results/fleet/tails-seven-hosts.txt)). Those had only 13 forks, and the median of *ready* did not move. **The tail on 30 nearly full hosts has not been timed** with this code: `bench/tails.py ready` does that.

## The problem

On thirty real hosts, *ready* had a p99 of 0.35 to 1.2 s, where a commit takes 3 ms. Thirty daemons on one machine, with modelled claims, showed why. The slowest fork took 419 ms in 13 rounds of asking:

    11 ms: 39 of 48    8 ms: 6 of 9    49 ms: 0 of 3    34 ms: 0 of 3    36 ms: 0 of 3    ...

1. Every "no" was careful. The host waited up to 15 ms for rivals, read etcd, and waited up to 15 ms again, although the planner could have gone elsewhere.
2. The planner asked only for what it lacked, often of one host, so each wrong guess cost a round.
3. It threw a report away once that host had lost any cluster, and then presumed that the host had room. In a training run that is most reports.
4. A host also refused beyond a *ceiling* of pressure, which the planner had derived from those same reports. That could repeat for eight rounds.

## Options

These three were trials on 207145a, with 62 forks of 48 on 30 hosts, one run each.

| | ready p50, p90, max, ms | reserving: mean, max |
|---|---|---|
| as it was | 47, 121, 292 | 32, 278 |
| refuse at once, and correct reports by the mirror | 35, 55, 97 | 10, 39 |
| also ask nobody, which bounds what credits or escrow could gain | 41, 61, 133 | 8, 61 |

Asking nobody was no faster, and overbooked 16% of the places. So hosts still decide. The second row could still take 13 rounds, and had dropped the check that makes a refusal true.

**The ceiling left the protocol.** We first meant to keep it and to add spares beneath it. But a host that is fuller than the planner thought then gives less than it admits, and the planner must come back.
Now a host holds all that it admits and reports its load from before the request. The planner runs the same `ShareOut` over what is held, and asks again only if unasked hosts promise a lower ceiling.

**Spares are other hosts,** asked for half of the remote share. More of the same hosts would not help against one that is full or slow.
Asking more hosts would lengthen the tail if the round waited for all. So it ends when the plan holds, or after 20 ms if anything does. A shorter grace would trade a warm host for a cold one, which costs *usable* far more than it saves.

By themselves, spares cut the forks that took a second round or waited for a slow host from 72% to 15%. That is in `capacity_search_test`'s model, over 200 seeds of 200 forks:
30 busy hosts, of which one in ten is slow and one in ten is full unknown to the planner.

**Bursts come from one planner,** since they often fork one parent. So it counts its own open requests as clusters that have come.

**After two planned rounds it asks every host,** 32 at a time, for all that is lacking. Then comes the careful round.

The price is calls. Spares are now packed on as few hosts as will hold them, and before that, in `bench-fleet-simulation 30` at 95% CPU, a fork made 24 calls where it had made 10.5, with the same 13 hosts a group and 95.6% good rollouts against 95.9, and it refused 1.7% of forks against 0.8%, none of them with room anywhere. That simulation has no races, so it shows the cost and none of the gain.

## What went wrong

- **A trimmed reservation kept its memory** until its first clusters had started, and no longer counted as a rival. `whole_fleet_is_full` caught the false refusal. The host now shrinks it when the transaction arrives.
- **The careful round can lose room.** A host that is asked again gives back what it held, so that two forks cannot wait for each other, and a rival may take that. If another host had granted all it was asked for, the search gave up without asking it for more,
  and told the client that waiting could not help: 11 of 1,947 refusals in an independent check under contention. It now goes on until every host that answers has refused. The same check then found none in 1,426.
- Our first `ready` benchmark used idle guests. Their cost is all noise, so the fleet was either empty or refused everything. Each guest now does a little steady work.

## What is left

Two small pairs of `tails.py ready` (10 hosts on 5 cores of a machine at a load of over 100, 12 to 19 forks of 12) settled nothing. *Ready* p50 and max were 45 and 121 ms before and 33 and 73 after, and then 38 and 91 before and 53 and 165 after.
That mode sets its rate from a guest's measured cost, so the last run was offered 44% more than its partner, and 7 of its forks waited. Give both builds the same `--rate`.

A fork now takes 10 to 14 ms on its host, against a floor of 6 to 8: reserve 3.5, cut 1.2 and record 5.5 to 8.8. `record` is the largest step: the wait for the host's transaction in flight, its own, and the watch that brings it back. Cutting during the reservation would save about 1 ms, and would cut for forks that are then refused.
After a commit the host also writes `etcd-revision`, without a sync. On a disk that is busy with standbys that write may block. We have not seen it do so.

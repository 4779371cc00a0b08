# Moving a running cluster

**Decision:** the other host is sent one cut, and then replays the cluster's inputs until it has caught up. Only then does the cluster stop.
A Swarm's slowest command during a move took 49 ms at the median and 213 at worst, against 1,030 and 1,523 when it moved by checkpoint, and 11 at rest.
The price is a move of 4.1 s in place of 0.9, for most of which both hosts run the cluster.

## The problem

A drain moved a cluster as a failover would, from a checkpoint taken a moment before. That is correct, and we had taken it to be quick. But the new host opened the
checkpoint only after the stop, and then faulted in every page and translated every block while the client waited. The live clock lost that second for good.
A request that was under way also got `Unavailable`, and its client had to ask again. Rebalancing could not be built on that.

## The options

| | what the stop contains | |
|---|---|---|
| A checkpoint, and then a recovery | Loading, every page fault, and the replay of all that happened during the checkpoint. | Measured below. |
| Rounds of pages, as hypervisors do | Hashing and sending the hot pages once more, and then faults on cold caches. | Not built. A guest rewrites the same pages, so rounds stop shrinking: a Swarm's never took under 1.3 s. |
| Stopping first, and fetching on demand | Little, but the first commands wait for the network, and the old host must stay up. | Not built. It is what makes a far sibling's first command slow. |
| **One round of pages, and then rounds of replay** | One transaction, and a replay as long as the last round. | Kept. |

A cluster is a function of its cut and its inputs, and the inputs are in etcd already. So a round of replay sends no page. It also does what no list of hot pages can:
it faults in exactly the pages that the cluster is using, and translates its code. And it checks the fingerprint, so a host that would diverge is found out while the cluster is still safe.

The pages go as a [standby](standbys.md). A host of an earlier release understands that, and if the owner dies in the middle of a move, the other host is the best heir.

## Measurements

`bench/moves.py stop --by-drain --moves 6`: one Swarm, a command every 30 ms, and two hosts that share three cores of an overloaded machine, with no delay between them.
One run each, so only the large differences count. 2899357 was a release build, and the other had test hooks.

| | by checkpoint (2899357) | by replay |
|---|---|---|
| the slowest command of a move: median, worst | 1,030, 1,523 ms | 49, 213 ms |
| a command at rest, median | 11 ms | 11 ms |
| pace over the whole run | 0.77 | 1.00 |
| a move takes, median | 0.9 s | 4.1 s |
| sent between hosts, a move, forwarded commands included | 1.7 MiB | 5.8 MiB |

Another run, with `move` in place of `drain`, gave 46 and 53 ms. A typical move's pages took 1.4 s, and its replays 1,798, 597, 184, 48 and 22 ms.
Each round is shorter by about the cluster's share of a core, 0.26 here. The two worst stops followed a round that a noisy machine had made little or no shorter than the last, which ends the rounds.

## What else it took

- **The clock.** The owner says what the live clock should show, and the new host starts with that lag and catches up. Otherwise each move would cost its stop, and all of the lag that was the reason for it.
- **The account.** The new host starts from the measured cost. Otherwise it would look empty for 20 s, and be sent more.
- **Requests.** A host that sees a cluster leave under a request asks again by itself, and shares a group's request out afresh.
- **A transaction that fails.** The owner keeps its last cut, and goes on from there.

## What we got wrong, and what is left

We planted a bug in which the new host skips the inputs after its last round, and could not make it give a wrong answer reliably: the journal refuses the next input, which is out of sequence, and the cluster is recovered.
Likewise no bug in `Mover` can make two owners answer, since only the journal decides that. So the planted bugs that we kept lose tasks.

A cluster that computes flat out is replayed no faster than it runs. Its rounds do not shrink, and its stop may be as long as sending its pages took. We have not measured that.

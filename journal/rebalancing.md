# Rebalancing

**Decision:** a host whose clusters in use have needed more than it has for 2 s, and lag, moves some to hosts that stay under 0.9 of theirs.
When a group's cost tripled after placement, its median pace over the next 30 s was 0.98 to 1.00, against 0.42 to 0.47 without, and its spread 0.09 to 0.18, against 0.52 to 0.69.
That still misses a spread of 0.05: some siblings give up time before the last move ends.

## The problem

[Admission](admission.md) and [placement](placement.md) go by what a fork is expected to cost. A rollout that starts a crash loop costs ten times that, and its host stayed overloaded until the group was pruned, however idle the others were.

## The choices

None of these alternatives was built.

| | chosen | not chosen, and why |
|---|---|---|
| Who decides | Each host, for its own clusters. The receiver's reservation is the only coordination. | One planner would need every account in the fleet, twice a second. |
| The trigger | Need by CPU time, and a lag. | A lag alone also comes from a fetch, a paused host or a busy test machine, where a move cannot help. |
| How recent a cost | 2 s. | The account's 20 s would take 8 s to show that a host at 0.6 had tripled, and a live clock gives time up after 5. |
| What fills a receiver | Its clusters in use. | Its pressure also counts unused clusters, which run on whatever is left and so fill any host. |
| Which cluster | The most relief for each byte to be sent. | The costliest may lag on any host, and the largest takes longest to leave. |
| Clusters with a named host | They stay. | Whoever names a host is measuring or testing something. The record says that a cluster *may* move, so those of earlier releases stay too. |

A host begins above 1 and fills no other above 0.9, so with steady costs no cluster moves twice. If costs swing, one moves at most once a minute.

## Measurements

`bench/moves.py rebalance --hosts 3 --threads 1 --environment minimal --group 16 --all-on-one --rounds-before 10000 --rounds 50000 --seconds 30`, with each host on one core
of an overloaded machine, in a build with test hooks. The group needed 0.61 to 0.68 of a core when it was placed, and 1.7 to 1.9 afterwards. Three runs each, alternated.
A fleet that had been left running shared the cores during the first pair.

| | without | with |
|---|---|---|
| median pace | 0.46, 0.42, 0.47 | 0.98, 1.00, 1.00 |
| the slowest sibling's | 0.27, 0.26, 0.37 | 0.91, 0.86, 0.83 |
| spread | 0.69, 0.68, 0.52 | 0.09, 0.15, 0.18 |
| at 0.95 or better, of 16 | 1, 0, 0 | 9, 13, 14 |
| command p99, s | 4.1, 4.1, 3.7 | 3.6, 4.3, 4.3 |
| moves | 0 | 11, 9, 10 |

The commands' tail is no better, since in so short a run it is made of those that waited for their clusters to [catch up](catching-up.md) before the moves.
We think that the spread comes from the time that shedding takes: 2 s to begin, and then three waves of four moves from a host with no CPU to spare. We have not measured a shortage of memory or disk, which only unit tests cover.

## Starting beside the parent

The same moves gave a second way to make a group usable at once. [It lost to warm hosts](start-here-or-warm.md), and was removed.

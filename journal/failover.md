# Losing a host

A host that dies takes some sixty clusters with it, and they should answer again within 30 s. Safety
was settled already: every write compares the host's fence, so whoever moves the fence has ended that
host's say (see [tree-journal-layout.md](tree-journal-layout.md)). What was left was who moves it, when,
and what the loser does next. The machine was shared with other work throughout; we give its load.

## One planner and one transaction

Our first interface had each host adopt for itself, sixty clusters at a time. That needs a rule for
who takes what, hosts that disagree about load then collide on the lost host's record, and a host that
dies half way leaves a state that someone must finish. We did not build it out. Instead the first
living host asks the ordinary placement code for room, sixteen siblings at a time, and writes one
transaction that deposes the lost host and names every heir. Heirs do nothing special: a host
recovers whatever the journal says is its own. So there is no such thing as an interrupted adoption.
The tests kill the planner on either side of the transaction, and another host finishes the job.

Heirs replay eight clusters at a time, and any that a client asks for at once. Letting the reservation
start them, as a fork's does, would have begun all sixty together, and the one that is wanted would
have finished with the last.

`bench/failover.py` kills one of four hosts, of six threads each, that are running live `swarm` copies
25 s old. It asks all the orphans at once for data that each had written, while another host forks 48
paused copies about 13 times a second. There is one run of each, and every answer was right.

| clusters a host | load | adopted | answered: median, last | other forks' p99: before, during |
|---|---|---|---|---|
| 8 | 124 | 5.2 s | 17.8, 18.4 s | 47, 28 ms |
| 15 | 130 | 5.4 s | 29.3, 30.9 s | 39, 44 ms |

The second misses 30 s. Adoption takes the lease and little more, and all the rest is recovery, here on
a machine with four times as much to do as it has cores. But a fleet at its peak has no idle cores
either, and a replay gets only its fair share of them. The levers are that share, and the 10 s of CPU
that a cluster may use between checkpoints (30 s in a fleet).

## At the peak, a fair share is too little

On thirty real hosts with 1,900 clusters and no idle core, we killed one. Its clusters had new owners in
5 s, and then took from 6 to 212 s to answer. The heirs' logs showed nothing but replays that took up to
165 s: each was one task among sixty on eight cores, with up to 30 s of CPU time to redo.

A cluster that is being replayed answers nobody, and its neighbours are merely slower, so a replay now counts
as sixteen tasks. We ran both side by side, on two fleets of four real 8-core hosts with 60 live clusters
each, once. With one share, the orphans answered after 80 s at the median and 99 s at worst. With sixteen,
after 26 and 41 s. Other forks' p99 did not rise in either. With 15 a host, and one share, it was 13.6 s.

That still misses 30 s. One heir took 28 of the 60, and a replay on a busy host runs on one thread. What we
did about it is in [standbys.md](standbys.md), which also replaced the families of sixteen.

## When to give up on a host

The lease was 10 s, a third of the allowance. We halved it, which is safe only because a lapsed lease
no longer decides anything alone. The planner first calls the host, and leaves it be if it can still
reach etcd. It waits 8 s after its own start or any break in its touch with etcd, and 15 s more if most
hosts are missing. We chose these by argument and did not tune them. With etcd paused for 12 s, and
then killed for 12 s, no cluster moves.

## A deposed host starts again

It could drop its clusters and register anew in place. But requests in flight, queued inputs, loans and
reservations all belong to the old epoch, and each would need a way to be undone that only this rare
case exercises. A crash undoes them all, and is tested everywhere. So the host executes itself again,
under the same pid. It does that only if its record in etcd is still its own: two processes with one
name would otherwise depose each other for ever.

With the fence's comparison taken out, the test's cut-off host delivers its write late, over its
successor's, and the next recovery reads `unanswered` where the client had been told `successor`. The
first version of that test passed with the bug planted, because we had planted it in every host but
the one that mattered.

## A member of etcd that has forgotten

We began by looking for a way to tell that a member's disk is old, and there is none: any mark that we
put on it is rolled back with it. So a member never trusts its disk while the others have a quorum. It
is removed, emptied and added again as a learner. We expected that to be too slow to do at every start.
With a small tree, the whole `coppice up` that does it took 0.31 to 1.05 s (six runs, load about 70).

Without a quorum someone must vote on a disk: see [resuming-without-a-quorum.md](resuming-without-a-quorum.md).

The longest that a command waited, with three members, in two rounds:

| lost member | killed | paused |
|---|---|---|
| the leader | 2.06, 1.35 s | 2.04, 2.03 s |
| a follower | 0.02 to 0.17 s | 0.02 to 0.03 s, but 2.03 s once (our timeout for a call is 2 s) |

Without a quorum a request failed after 2.0 to 2.3 s, or 6.1 s on a host that had not noticed yet, and
commands ran again 1.3 and 2.3 s after it was restored. Once, under heavy load, such a request hung for
minutes. We could not repeat it in 23 tries. Reading the code showed waits with no bound, where a
request waited for a recovery that was itself waiting for a write, and those now fail like the rest.
We do not know that it was one of them.

## A disk that is only slow

In [the audit](../docs/audit.md), one machine's disk was held to 10 operations a second, under a host and a member
of etcd, and the whole fleet's calls took up to 38 s until it recovered. Nothing there counts as a failure. We
found three ways in which one disk holds up everyone, and closed each.

- A large input waits for three copies, on the next two hosts by name. A host that takes over half a second for a
  small copy is now asked last, for a minute. We did not send a spare copy instead, since each would have to be
  found and dropped later.
- Every write waits for the disk of etcd's leader. `coppice etcd` now times a synced write twice a second, and
  after three slow ones asks its member to hand over.
- A host stays with a member that answers within the timeout. It now moves on after three slow writes.

We then slowed the leader's disk on eight real hosts, each with one cluster that took small commands and one that
took 40 kB of input with each. There is one run of each, and none of this load without the changes.

| the disk | who moved the lead | the slowest call | afterwards, other hosts: median, worst | that host's large inputs |
|---|---|---|---|---|
| 10 operations a second | etcd, by an election | 3.5 s | 15 to 41, 82 ms | 2.5 to 2.7 s |
| 20 | we did, within 6 s | 3.4 s | 16 to 44, 75 ms | 1.4 s |

So the slower disk is the easier case for etcd: its leader misses heartbeats. We did not isolate the third change.

## Wall clocks

A time to live was a wall-clock instant, judged by the owner, so a clock that jumped forward would have
pruned live work. Anchoring each process to its steady clock cures jumps, but not a host that starts
with the wrong date. So the journal has a clock of its own, which one host moves while any time to live
is running. It costs 2.5 small writes a second. Request ids age by the collector's steady clock, and
certificates never expire.

We had thought that gRPC's deadlines were safe, since it keeps them on the steady clock. But it sleeps
until them on the wall clock. With one host's clock a day ahead of the kernel's, its timeouts never
fired, and it never adopted a paused neighbour's clusters; a clock set back during a wait does the
same. `src/cli/steady_waits.cc` moves those sleeps to the steady clock. The test shifts one process's
clock by a preloaded library, and fails without that file. [The audit](../docs/audit.md) also set real machines' clocks.

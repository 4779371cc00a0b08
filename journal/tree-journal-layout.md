# How the tree lies in etcd

A fork is ready when one etcd transaction has recorded its whole group, so this layout is on the path
of the number that matters most. It also decides what a crashed or cut-off host can get wrong.

The figures are from two runs of `build/bench/bench-journal`, with a one-member etcd 3.4 behind TLS,
on a 32-core machine that was busy with other work (load 24 to 43). The ways being compared take
turns within a run. Trust the medians; the tails mostly measure the neighbours.

## One key for a group, or one for each member

| bare transaction, 300 each | p50, two runs | p99 |
|---|---|---|
| one small key | 1.30, 1.20 ms | 7.2, 2.7 ms |
| 48 records in one key | 1.43, 1.38 ms | 6.8, 3.2 ms |
| 48 keys, one comparison | 2.03, 1.99 ms | 8.6, 8.0 ms |
| 48 keys, a comparison for each | 2.18, 2.17 ms | 9.3, 6.1 ms |

One key for the group is 0.6 ms faster. But members part ways at once: they are protected, moved and
pruned one by one, perhaps by different hosts. A shared key would have those hosts fight over it, or
need a second record to override it, and each winner would keep 47 dead siblings' records for as long
as its lineage lasts. We pay the 0.6 ms. Through the whole journal, a 48-way fork takes 3.2 and 2.6 ms
at generation 1, and 3.2 and 2.5 ms at generation 500: nothing on the path walks up the tree.

etcd takes only 128 operations in a transaction by default. We could have raised that in the etcd that
we start, but not in someone else's. It counts nested transactions separately, so we send 64 nests of
64. A 512-way fork is one transaction, of 12 to 14 ms, on an etcd with default limits.

## One fence for a host, not one for each cluster

The obvious way to make writes conditional on ownership is to compare each cluster's epoch. We
expected that to be slow for a group, and it is not: 48 comparisons add under 0.2 ms. We chose one
fence key for each host for other reasons. A restart then deposes the old process with one write,
however many clusters it had. And the same key settles a write whose reply was lost, which
[group-commit.md](group-commit.md) describes. The price is that adopting one cluster deposes its host
altogether, which is what we want of a host whose lease has lapsed. The lease itself is not the fence:
if it were, a laptop that slept for ten seconds would have to rebuild every cluster.

## Memory follows the watch, even for our own writes

Every host keeps the whole tree in memory. Applying a host's own writes straight away would be a
little quicker than waiting for etcd to echo them, but the tree could then hold a later write of ours
without an earlier one of another host's: a state that never existed, on which the collector would
then act. So there is one way in. A one-way fork, which waits for the echo, takes 1.59 and 1.34 ms; a
command, which does not, takes 1.65 and 1.40 ms. The wait is lost in the noise.

Inputs are not mirrored, so a restart does not read them. Reopening takes 18 to 29 ms with 337
clusters, 33 to 44 ms with 2,017, and 236 to 265 ms with 20,017.

## References are counted from the records, not stored

A stored count on the parent would make every fork and prune rewrite a key that other hosts also
write. Instead a prune only marks its node, and a collector works out what survivors still need. This
is safe with no coordination because garbage stays garbage: a pruned node gets no new children, and a
new checkpoint only shortens recipes.

That has one exception, and it shaped the code. A fork's cut can be overtaken by a checkpoint of its
parent before the fork is recorded, and a user can ask for a fork of the past. Either revives history
that the collector may have condemned. Our first rule refused all such forks. That would also have
refused to replay a parent to the cut of an existing child, which is how we prove a fork exact. Now
such a fork is allowed if a survivor still needs that history, and it and the collector both compare
and write one guard key, so that one of them loses. Ordinary forks never touch the guard. Spin finds
the loss when either rule is taken out, though it missed the guard until we let the sibling live on
another host: on one host, the single writer hides the race.

The collector looks at the whole tree under its lock, once a second, on one host. That takes 1.2 to
1.6 ms with 2,000 clusters, and 27 to 34 ms with 20,000, where it would show in that host's fork times.
Giving it a mirror of its own would cure that. We have not needed to yet.

## Size

With training steps running as fast as the journal takes them (22,600 and 35,700 rollouts of 30
commands in 80 s), etcd's file grew for 20 s and then stayed at 95 MiB in one run, and at 110 to
117 MiB in the other. Nearly all of that is the 20 s of history that compaction leaves.

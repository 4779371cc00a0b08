# Single prunes share a transaction

Up to 32 prunes now share a transaction, with each other and with any fork that is waiting, and the rest wait outside the
writer. Behind 46 single prunes a 48-way fork took 67 and 46 ms, and now takes 7 and 6. Behind 276 it took 400 and 396 ms, and now
takes 18 and 7.

These are medians of nine forks of a paused `minimal`, in two runs that alternated with 2e434e9, on 32 cores with a load of about 40.
The slowest of the new forks took 32 ms. With no prune under way, a fork took 5 to 6 ms on both.

## The problem

A trainer that prunes each rollout as it ends sends many single prunes at once. Each had a transaction to itself, in the queue
that forks use. Each also held one of the daemon's 64 spare threads while it waited, so beyond 64 a fork queued for a thread as well.

## Options

**Priority for forks** would have left prunes at one transaction each, and needed a rule against starving them. We did not build it.

**Sharing** needs no new mechanism, since the writer already merges plans that commute. A prune that is not recursive does: it writes
only the nodes that it names, a fork writes only new ones, and where a fork's parent is pruned in the same transaction, the fork counts
as the earlier. Two prunes of one node collide on its key, and go in turn. Prunes of another host's clusters all move that
host's stamp, so a stamp no longer counts as a collision. A fork thus waits for the transaction under way, and is in the next.

## The other chores

Updates, checkpoints, standbys and recursive prunes at first still went alone, in their turn. We feared that an update might protect what a prune
names, but the two then write one key, and never share. So all of them now share, and forks go first. A recursive prune must see every fork before it, so it
shares only with chores. Forks overtake it eight times at most, which is the rule against starving that we had hoped to avoid.

| a 48-way fork through the journal, while 32 callers repeat | before, p50 in ms | after | chores a second, before | after |
|---|---|---|---|---|
| nothing | 6.6, 3.8, 2.6 | 3.6, 3.3, 4.7 | | |
| renewals | 30, 31, 26 | 3.3, 2.9, 4.5 | 1,000 to 1,200 | 7,500 to 12,500 |
| checkpoints | 64, 33, 28 | 3.0, 3.5, 3.4 | 450 to 1,100 | 10,700 to 12,600 |
| recursive prunes | 42, 32, 26 | 3.2, 3.4, 3.7 | 570 to 1,200 | 8,300 to 9,900 |

These are three alternated runs of `bench-journal`, of 100 forks each, on 4 cores of a busy machine. The worst p99 was 195 ms before, and 27 ms after.

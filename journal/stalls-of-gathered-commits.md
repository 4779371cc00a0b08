# The stalls of gathered commits

A trial that shared each transaction among 32 pretended hosts stalled for 100 to 200 ms, about every 3.75 s, on disks and on tmpfs alike.
The period was the trial's own: all its hosts deleted their inputs in the same round. No gatherer is built yet.

## The suspects

We suspected Go's collector, Raft's snapshots, compaction and the supervisor's audits. The last two run every 10 s. At 300 transactions a second, a snapshot comes every 16 s. None gave 3.75.

The trial's arithmetic did. Each host deletes a cluster's 35 inputs with every 35th command, and all 1,024 count from zero together. At 9,700 commands a second a round takes 105.6 ms, and 35 rounds take **3.70 s**.
So one round in 35 writes 36,000 deletions besides its usual 4,000 puts, and etcd applies entries one at a time.

## The check

We ran a quarter of the hosts at the same period, for 16 s, with no supervisor and no compaction. The machine was at a load of about 90, so we compared medians by round, and not tails.

| median wait, ms | the round before | the round that deletes | the round after | a round midway |
|---|---|---|---|---|
| 3.4.23, all hosts in step | 34 | **80** | 43 | 19 |
| 3.7.5, all hosts in step | 31 | **209** | 84 | 72 |
| 3.7.5, each host at its own phase | 28 | 23 | 23 | 19 |

Each row is one run, and the machine's load differed between them.

## What follows

The last row is another load, so it does not show that the goal of 25 ms at p99 is met. On this machine no row's p99 was under 150 ms.

Real fleets can be in step too, since a trainer prunes a whole step's groups at once. So deletions must not ride in the transactions that commands wait for, and the collector should bound how many keys it deletes in a second, as well as in a transaction. Neither is built.
The stalls that the first trial saw at its tenth second are still unexplained. Compaction is the likely cause.

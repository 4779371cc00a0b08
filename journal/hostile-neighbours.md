# Hostile neighbours

We ran six attacks in real Linux guests, beside live swarms, and measured the swarms.
[earlier-measurements.md](earlier-measurements.md#beside-a-hostile-guest) has the table.

A fork bomb, a packet flood and a console flood did nothing that we could see. All of a guest's work, its devices'
included, is done in its own turn on a thread, so to the scheduler they are only a guest that computes. The other
attacks go after the two things that guests really share: translated code, and memory.

## Translated code

The translator already left a page that keeps changing to the interpreter, and we had written beside that rule that
self-modifying code "cannot flood the store that other guests share". But it keeps track of 256 pages. A program that
rewrites 4,096 in turn, and runs each a hundred times, gets 8 KiB of the store for each version. Ten such machines
emptied a store of 768 MiB about once a second, and every neighbour had to be translated again each time.

Evicting only the attacker's code would need the store to free single translations, which jump straight into each
other. A store for each cluster would lose what makes a fresh fork warm. So each machine has a ration instead: 128 MiB,
and then 2 MB for each second of its own clock. Beyond that its new code is interpreted, and it still uses whatever
others have translated. We first meant to refill the ration by instructions run, but an idle machine runs so few that it
would never earn back what it spends after each honest emptying.

| three runs of 18 s | store emptied | neighbours' command, p50 | their job, p50 |
|---|---|---|---|
| no attack | 0, 0, 0 | 5.9, 8.5, 8.1 ms | 210, 281, 257 ms |
| attack, no ration | 14, 17, 17 | 8.0, 10.6, 10.2 ms | 258, 356, 362 ms |
| attack, with the ration | 1, 0, 0 | 5.6, 8.6, 8.0 ms | 185, 289, 281 ms |

## Memory, which was not solved

[A memory account for each cluster](a-memory-account.md) takes this up.

Beside guests that fill their disks with noise, the neighbours' pace fell as low as 0.04.

We guessed that they were being stalled. What a cluster has allocated is forgiven only after five calm seconds, which a
hog never allows, so in time everyone is over their reservation. We built a rule that stalls a hog before a cluster
that has allocated under a quarter as much. On a busy machine, the least pace went from 0.02 to 0.29 in one pair of
runs, and from 0.07 to 0.08 in the next. Then we sampled the neighbours' status, which we should have done first: in
over a thousand readings each, with the rule and without, none was ever stalled. We took the rule out.

What the counters do show is eviction. Every two seconds or so, up to 450 MiB were spilled, and 10 to 90 MiB were
read back. The only pages that can be dropped at once are those already on disk, and the hogs' are new. So any
page of the environment that a neighbour has not touched for a second goes, and then that neighbour waits for a disk
that is busy with the spill. That is our explanation, and we have not proved it. Sparing pages for ten seconds did not
cure it: the least pace was 0.19 and 0.00, against 0.06 and 0.11, and the slowest commands took five times as long or
more. Sparing only pages that have been read back once, as Linux does for its page cache, is what we would try next.

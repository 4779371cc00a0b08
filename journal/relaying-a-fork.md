# A fork's stream is relayed, and its owner does less before it

**Decision:** a group's hosts relay its stream along a binary tree. Likely parents are hashed ahead, the scout stops when one `echo` has ended, and every host warms the environments that run anywhere.
The guess of hot places is gone; f13be247 is the last commit that has it.

## The problem

With [cut replicas](cut-replicas.md), a first command waited 91 to 122 ms for its sibling to start. We put 43 ms of that down to the owner's link: six copies of 0.8 MB.
For 29 hosts that is 207 ms, and 3 s for the other 11 MB of each copy. Page faults had also risen by half.

## A wrong guess

We built the relay first, and only then logged each step. On a few hosts the link was the least of it. These are medians in ms since the cut, with the relay and the old scout.

| | hashed | scout ended | last hot byte arrived | last host hot | last `echo` answered |
|---|---|---|---|---|---|
| four hosts of 3 cores, busy machine, 4 forks | 88 | 90 | 130 | 144 | 242 |
| with hashing ahead and warm bases; seven hosts of 4 cores, quiet machine, 7 forks | 13 | 46 | 66 | 70 | 172 |
| ... and longer rollouts, 4 forks | 10 | 64 | 88 | 92 | 172 |

The last entry said that results' digests leave a cut mostly hashed. But a parent idles between its forks, and gets a digest only once a minute. Its hashing then took every core from the scout.
The scout ran a shell and 10 ms of the guests' own work. The guess was encoded ahead of it, and the owner's own siblings began to compete with it at 20 ms.

## The changes

| change | why this way |
|---|---|
| A relay tree with two children each | By arithmetic, 0.8 MB reach 29 hosts in 31 ms, or 33 with three children. Five trees, one for each machine, would take 15, but every host would depend on five others. A part is one machine's patch, so that hops overlap. |
| The owner as the only fallback | A relay that is lost costs the owner two more copies. Heartbeats tell a hung relay from a slow owner, or else a long hashing would send every host to the owner. |
| Hashing ahead | Every second, for a 25th of the time at most. The duplicates that hashing finds are now freed after the reply, since freeing waits for every running machine's step. |
| A short scout | Siblings wait only for the pages of starting a program. A shell's follow at once, and a first command that needs them sooner fetches them on demand. With so short a scout the guess had nothing to hide behind. |
| A pause of 60 ms before the other pages | To apply them takes a host about 0.25 s of CPU time by arithmetic, just when its first commands run. |
| Warm bases | The faults were the environment's own pages. A run of 80 s had 39,000, where runs of 100 s had had 236,000 to 280,000. It costs each host 820 MiB for `swarm`, which can be evicted. |

**For a while the scout's first command was the one by which *usable* is defined,** `/bin/echo` with no shell. That favoured the benchmark over users, whose commands are mostly strings, and it needed a weaker test.
We put the shell and that test back. The scout still stops when its command ends. Figures from 813b66b to 0e6d6be lack the wait for a shell's pages, so they flatter *usable*.

A relay may hold a cut from before its owner's restart, at the same position and with other contents. So a description names its cluster's incarnation, and a receiver takes no other from a relay.
The simulation now drives the real sender and seven receivers, and finds wrong cuts when that check is planted out.

## Each change by itself

Together with all else since 207145a, *usable* p50 fell from 480 to 150 ms, over [101 forks](../bench/results/fleet/tails-seven-hosts-101-forks.txt).
[An experiment](experiments/fork_ablations.py) then turned one change off for each fork, in random order: 24 siblings on seven idle hosts of 4 cores, at 476cc40, in one run.

| without | forks | *usable*, ms: median (range) | first `node ls`, median |
|---|---|---|---|
| nothing | 9 | 160 (118 to 218) | 410 |
| the relay | 9 | 170 (122 to 186) | 447 |
| the pause | 9 | 155 (126 to 178) | 411 |
| the short scout: a shell and 10 ms instead | 9 | 164 (123 to 174) | 417 |
| hashing ahead, after 10 s of idling in place of 1 | 3 | 167 (154 to 240) | 665 |
| nothing; the first command is a shell's | 9 | 167 (136 to 284) | 407 |
| the short scout; likewise | 9 | 188 (134 to 279) | 409 |

**No single change's gain in *usable* stands out from the spread between forks.** We had expected 30 ms from the short scout, and something from the pause, which should go unless a loaded run shows a gain.
The fourth row is the nearest to the scout as it now is. The relay is meant for more hosts than seven, and hashing ahead for longer idling than 10 s. Warm bases could not be switched for one fork, so their share is unmeasured.

Reads that waited for a peer did not fall: 38,000 to 43,000 a run, against 11,000 to 38,000 in 207145a. Of 43 to 55 moves in a run, 3 to 12 were given up or failed, and we did not look into why.

## Two bugs that a smaller simulation hid

With seven receivers, the simulation was at first cut from 300 seeds of 40 steps to 200 of 20. At its old size, 2 of 53 runs failed.

- **A cycle of relays.** Two trees for one cut, sent at nearly the same time, made two hosts each other's relay. Each kept the other waiting with heartbeats, and their siblings never started.
  No part ever enters a cycle, so a host now turns to the owner if its relay has given it none in 1.5 s. That also sends every host to an owner that hashes for so long. A count of hops in the heartbeat would not.
- **A crash of the daemon.** A preload began to store a cut that the engine had lost during the call before.

## Not done

- Coding a word as zero if it equals the base's, and as itself otherwise, made patches 9% smaller than XOR on [a standby's pages](standbys-as-diffs.md). That is about 1 ms of a fork.
- Four live siblings on one host still wait for their owner 40 to 125 times by the end of their first command, and stepped ones 4 to 10 times. We take that to be siblings running on into pages that the scout has yet to reach.
- A parent that is paused and protected is preloaded on every host. One that is merely stepped or idle goes only where placement would put twice its group, since most winners are forked once or never, and each copy costs a host about a second of CPU time.

# Replaying before the lease lapses

**Decision:** heirs begin to replay a silent host's clusters after 1 s, while its lease of 5 s runs out, and a standby is sent for each 12 s of CPU time in place of 18.
On eight real, loaded hosts, the early start alone had 31 clusters answer after 11.6 s at the median and 40 s at worst (one run; round 1 had 17 and 36.5 s for 42 clusters under another load).
**The goal of 7 and 15 s is not shown.** [The simulation](fleet-simulation.md) puts thirty hosts at 10 and 20 s, and needs a standby every 7 s for the goal, at 1.8 times the traffic.

## Where the time went

| seconds from the death | before | now |
|---|---|---|
| Somebody notices | 4 to 5.5, by the lease | 0.9 to 1.3, by three missed calls |
| The adoption is in etcd | 0.5 later, after a last call to the host | at once: 4.6 on the real hosts |
| The client leaves its dead connection | up to 7, and 5 more for any cluster first used 5 s after that | 4.5, once |
| Loading a standby or a checkpoint, 0.3 to 2.0 s | after the adoption | from 1 |
| The replay, of 1 to 18 s of CPU time, at 0.7 of a core | after that | from 2 |
| The first command | could wait 3 s for the cluster to catch up | does not wait |

The replay is nearly all of it. It costs about what the first run did, since it is the same instructions.

## Not a shorter lease

A lease of 2 s would gain 3 s, and every stall of 2 s in a host or in etcd would then move fifty clusters and restart that host.
But a replay needs nobody's permission. It reads the journal, stops at the recorded horizon and writes nothing, so what it reaches stays part of the cluster's
history even if the owner goes on. So the early, unreliable signal starts the work, and the lease still decides. A false warning costs the CPU time of one silence, since heirs call the silent host too and stop when it answers.

Each host watches only the next by name, so the calls grow in proportion to the fleet. The watcher chooses the heirs and sends them the whole plan, and whichever host later
writes the adoption follows it. The warning also stops forks from waiting 50 ms for the dead host, and large inputs from waiting for its lease.

On three cores shared with much other work, a frozen host's two Swarms answered as follows. The runs alternated, with `bench/training.py --group 1` on three hosts.

| seed | before, s | with early replays |
|---|---|---|
| 1 | 8.3, 21.1 | 7.6, 7.8 |
| 2 | 11.1, 18.0 | 7.7, 16.5 |
| 3 | 11.6, 15.4 | 6.8, 11.0 |

With four Swarms the cores were full from the first second, and there was no gain: the last answered after 28.4 and 28.5 s, against 26.6 and 25.3.

## Replays take turns

A replay used to be one request to the engine, which could be neither stopped nor hurried. A recovery now runs in turns of about 0.1 s. Between them it can be dropped, or overtaken by one
that a client has asked for. Among equals the shortest goes first. We did not measure that order by itself: with two or three clusters to an heir, all run at once.

## The cluster that took 40 s

Its replay had 17.7 s of CPU time in 36.9 s, and we first blamed pages, as [last time](standbys.md). But its heir fetched only 200 pages after the sixth second. It had 14 to 23 clusters
behind the wall clock, and [each of those may borrow 8 s](catching-up.md), which outranks a replay's 64 shares. The first replays of a host, up to half of its cores, now have that credit too.
No real run has had this change.

## What it costs the others

On the real hosts, a command's median was 110 ms in the minute before and 112 ms after, and its p99 rose from 2.1 to 3.1 s, the orphans' own included. The one fork of that minute was ready in 31 ms.
In the simulation, 8% of the other rollouts lag in the 20 s after a death, against 2% otherwise. Admitting 15% less brings that to 3%, and raises refusals from 0.6 to 5%, so we keep no more CPU in hand than before.

## How often to send a standby

Thirty simulated hosts, near 20,000 rollouts an hour, with 105 deaths each. The simulation does not charge a standby's CPU time, which is a second or two.

| a standby every | answers: median, last | standbys a rollout | MiB a rollout |
|---|---|---|---|
| 18 s, with no early replay | 17.9, 31.7 s | 0.9 | 29 |
| 18 s | 13.9, 27.9 s | 0.9 | 29 |
| **12 s** | 9.7, 20.1 s | 1.7 | 46 |
| 9 s | 7.9, 16.2 s | 2.5 | 62 |
| 7 s | 6.6, 13.7 s | 3.5 | 83 |

Round 1 sent 63 MiB a rollout on this load. Every rollout pays for standbys, and only a lost host's gain, so no one setting meets both the goal for failover and that for traffic.
We chose the step that gains most, and `--standby-every` sets another.

## What did not help

- **More heirs.** Letting each take 2 or 1 clusters in place of 4 moved the simulated median by 0.3 s or less, either way. Groups are now spread, so there are 24 heirs anyway.
- **Members in parallel.** The engine already does that when it has a free thread. An idle Swarm's members are seldom busy in the same window, and the best of 38 real replays used 1.05 cores.

## What is left

- A third of the real orphans had no standby, and their fork's cut had not been saved, so all seven heirs replayed the parent's last 21 s first, which took 2 to 6 s. An heir
  [now starts from that cut](the-cut-on-the-heir.md).
- A replay that is much faster than the first run would need each member's frames to be recorded, so that members need not wait for each other.

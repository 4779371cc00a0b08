# The first fork after a `create`

**Decision:** a new root stays on the host that took the call unless another is emptier, and hosts warm an environment as soon as it runs.
On three idle hosts the first fork was usable after about 175 ms or about 320. We had [blamed the tick](first-answers.md#three-idle-hosts) at which hosts looked for an environment to warm. The tick was not the cause.

## The trial

[first_forks.py](experiments/first-answers/first_forks.py) starts three hosts of 8 threads on 32 idle cores, creates a Swarm, runs one command in it, and forks it into 48. One build had each way of warming behind a switch, and they took turns, six times each.

| the first fork is usable, ms | each run |
|---|---|
| a tick of 250 ms, as it was | 175, 178, 310, 312, 333, 336 |
| a tick of 1 s, as in 78276454 | 172, 187, 276, 305, 307, 315 |
| **at once, when a cluster of it runs or it has been fetched** | 172, 211, 225, 238, 248, 256 |
| … with no scout on the root's host | 176, 182, 185, 265, 270, 277 |
| … with no such scout, and the reading of memory put off for 3 s | 179, 182, 184, 192, 305, 311 |
| … with no warming at all on the root's host | 303, 311, 318, 321, 334, 343 |
| … with a host counted as warm after its scout | 172, 176, 223, 233, 242, 246 |

Both ticks give the same two kinds of run. Leaving the warming out makes the slow kind no quicker, so that kind was not waiting for the warming. It lacked it.

**The kinds seem to follow from a toss of a coin.** `create` reads the environment's memory into RAM on the host that takes the call, and placement then drew lots for the root among all equally empty hosts.
Two times in three the root went to a host that had read nothing. In the one slow run whose logs we read, that had happened, and the parent's first command ran for 123 ms. The trial did not record the root's host.
The first fork stays whole on its parent's host, because the others are still cold. The earlier entry was wrong to say that this rule does nothing on three hosts.

## What changed

- **Hosts act on the event.** That took the slow kind from 310 to 336 ms down to 211 to 256. It does not remove the cost of crossing hosts: the second fork was often the first to do so, and took up to 407 ms, against 289 with the tick.
- **The host that has read the memory wins ties for the root.** That should leave only the quick kind. **It has not been timed.** A test shows that the root stays.

A firm preference for that host would have put all of one client's roots on it, until it was full.

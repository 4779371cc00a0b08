# Replaying members in parallel

**Decision:** an owner records the frames that a cluster's members send, and keeps them in one other host's memory. A recovery then runs each member on its own thread, and checks every frame that it sends against the record.

## The problem

A lost host's clusters answer when their replay ends, and a replay used one core. In lockstep, members wait for each other every 200 µs, and a Swarm's are seldom busy in the same window.
A trial that gave each member its recorded frames found the slowest member to be 1/3.3 to 1/4.6 of the sum, for about 1 MB of frames a rollout.

## What to record

The trial recorded what each member received. We record what each sent, before the switch, and give each member a switch of its own. That costs no more, and makes the check a proof:
if every member sends what the log says, given what the log says that the others sent, then by induction the run is that of lockstep. A log of receptions could be checked only by the fingerprint at the end, which covers no memory.
So the log needs no checksum, no durability and no trust, and a stale one does no harm.

A reseed, a reset and a change of links end a parallel stretch, since they touch the switch or every member. Other inputs enter on their member's own thread.

## Where to keep it

| | |
|---|---|
| In etcd | 20,000 rollouts an hour would be 5.5 MB a second of writes. |
| On the heir, with the standby | A young cluster has no heir yet, and the heir may change. |
| **On a host chosen by rendezvous hashing of the group** | Nothing records the choice, and any host can find it: after an engine's crash, or for an ancestor's history, too. A recovery pays one round trip. |

An owner may run past its horizon and die, and its heir then makes another history for that time. So chunks carry their cluster's epoch, and a later one replaces what follows its start.

## In the engine

The whole stretch is one window, in which each member breaks off every eight steps. So the scheduler, the memory budget and cancellation work as they did.
A thread takes the member that is furthest behind, and a replay at the front of its host's queue takes threads from the host's own clusters.

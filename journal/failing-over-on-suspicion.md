# Failing over on suspicion

**Decision:** a silent host is accused in etcd, and loses its lease if it has not refuted that in 0.6 s and a client is waiting. Clients ask another host who is silent.
The fence and the adoption are as they were, so safety rests on nothing new. [Parallel replay](parallel-replay.md) has the measurements of both together.

## The problem

A lost host was noticed after 1 s, and its clusters were adopted after 4.6 s, when its lease lapsed. Clients left it after 4.5 s. So no cluster could answer sooner, however short its replay.
We had [declined a shorter lease](speculative-replay.md#not-a-shorter-lease), since every stall of 2 s, in a host or in etcd, would move fifty clusters.

## What counts as evidence

| option | why not, or why |
|---|---|
| Depose a host that misses three calls. A trial did, and adopted at 1.1 s. | One watcher's view decides. A one-way partition, or a busy loop, deposes a sound host, and two hosts can depose each other. |
| Ask several peers first. | It mends the partition of one pair. A host whose loop is busy is silent to all. |
| A heartbeat in etcd every 200 ms. | 1,500 writes a second at 300 hosts, of the 3,700 that etcd can do. |
| Delete the host's `alive` key, and let it take a new lease. | No new state. But a false suspicion shows as a host that went down, which starts a repair of copies and ends moves. |
| Mark that key, and let the host write it again. | We built this. A review found that writing the key makes the host's requests void, as a lapse must. So at a host that its watcher could not reach, no request of over a second ever ended. |
| **Put a second key on the host's lease, which the host deletes.** This is SWIM's suspicion and refutation, through etcd. | It costs nothing until a host is silent. The refutation needs neither the loop nor any peer, and etcd orders it against the expulsion. The key goes with the lease, so nothing has to clean up. |

So a host must be silent on two paths, for 0.6 s on each, one after the other. A slow etcd delays the accusation too, and time in which the judge was itself held up does not count.

## Only while a client waits

An early failover gains nothing if nobody is waiting, and a host that was killed and restarted in two seconds would lose its clusters for no one's sake. So the host that expels is one that has a request for the silent host.
At any real load that is at once. The cost is that unattended live clusters stand still for 5 s, as they did before.

## Storms

A needless failover loads the heirs, which may then stall in turn. Three rules bound that: a host is spared for a minute after it was lost; nobody is expelled while over a quarter of the hosts are missing; and an accused host expels nobody.
We chose the numbers by argument. `tests/test_suspicion.py` runs twelve computing clusters and three hosts on one CPU, pauses all hosts at once, and cuts two hosts off from each other, and none is expelled.

## The model

`model/suspicion.pml` has no timeouts: anyone may accuse anyone, from a snapshot of any age. It has 2.9 million states.
We expected that comparing the accuser's own key was what kept two hosts from expelling each other. With that bug planted, the model still found no way to end every lease: a host plans only from a snapshot in which it is sound, so the plans cannot form a cycle.
The comparison stays, since without it a host that wakes from a pause acts on an old plan.

## The client

The trial cut the client's ping timeout to 0.5 s. But a ping queues behind data, so that would break [slow links](bugs/a-slow-link-looked-like-a-frozen-host.md), and busy clients too. Probing each host that holds a slow call costs 100 calls a second on thirty hosts.
Instead the client asks one other host who is silent, five times a second and only while a call is slow. That host answers from its mirror. The command line does the same.

## What it cost the tests

A test that kills a host while a client waits for it, and starts it again, now has 1.4 s and not 5 before its clusters move. Only the fault tests of moves expected them to stay, and they now accept a logged adoption.
We have not counted false failovers over half an hour at full load.

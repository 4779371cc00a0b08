# Handing over before a stop

**Decision:** on SIGTERM a host moves its clusters away while it still serves, by the ordinary move. On SIGINT, which `coppice down` sends, it stops in place.

## The problem

A stopping host closed its port, and then replayed and checkpointed every cluster while it kept its lease. So a cluster with nothing to save waited for all the others, for up to 90 s, where `kill -9` would have cost it 5 s.

## Options

| | |
|---|---|
| Give up the lease first, and let the others fail over. | Each cluster is dark for its replay, of up to 12 s of CPU time. |
| Drain. | A drain is recorded, outlasts the restart, and moves the disk's copies too. |
| **Move each cluster, eight at a time.** | A cluster stops only for its move's last round. The host takes longer to stop. |

A cluster that is not in memory, because it is unloaded or still being recovered, only changes owner: recovering it here first would be wasted.
One in memory is always sent, even if its checkpoint is current, because its memory may be the last sound copy.

## When all hosts stop

They must not pass clusters round. A stopping host refuses every reservation, and waits 0.3 s before it asks for any. That is a race, so `down` does not rely on it and sends SIGINT, which hosts of every release take as a stop.
If a fleet's hosts get SIGTERM seconds apart, the later ones take what they have room for, and checkpoint it when their turn comes.

## Measurements

    build/bin/python bench/tails.py restart --threads 2 --hosts 2 --group 4 --seconds 20

Three runs, each with two busy Swarms on the stopping host, at the lowest priority on a machine with three to four times more work than cores. Every answer was checked.

| | | | |
|---|---|---|---|
| the longest wait of an `echo` at either Swarm, s | 0.44 | **3.1** | 0.17 |
| from the signal until both had left, s | 16 | 18 | 13 |
| … of which moving | 10 | 11 | 8 |

So the goal of 1 s was met in two runs of three. We did not find out what the 3.1 s was. It is about as long as a command waits for a cluster that lags, which that machine would cause by itself.
Most of the rest of the time to leave is the [reading of the store](bugs/a-host-stopped-with-the-last-copy.md). There has been no run on a quiet machine, or with a full host.

We wrote here that a host whose disk hangs never stops. Staged with hung reads and with hung syncs, it stops after 26 s: as without the signal, it gives up its lease after 20 s, and exits once its clusters have been adopted.
Handing over sooner would skip the reading of its store, which is what finds a checkpoint whose last whole copy is in its memory.

## A disk that hangs

Such a host now hands over too. A move that has waited 5 s for the disk goes on without a standby, as it does on a full disk: the other host replays the cluster from its checkpoint, while it still runs here.
If writes hang, the store has been read by then. If reads do, the host gives that up after 10 s. It would have lost its memory 10 s later in any case, and now keeps each cluster until another host has rebuilt it.
Hung writes to the `etcd-revision` file [once stopped that too](bugs/a-hung-note-stopped-a-hand-over.md).

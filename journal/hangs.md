# Hangs

**A thread that makes no progress for 12 s is treated as a crash, and the 12 s are counted in a watcher's looks.**
Before, a stopped engine held a command for as long as anyone waited. Now it answers after about 13 s.
Of the engine's 12 threads, each stopped in turn, 9 were found, and the other 3 held up no call.

## The problem

A host's lease is renewed by a thread that does nothing else. That is deliberate: a busy loop must not cost a host its
clusters. But it means that a host that hangs looks alive for ever. After a SIGSTOP of the engine, `exec(timeout=5)`
and `drain` never returned, since a timeout is guest time and that had stopped too.

A crash, on the other hand, was already handled well: a new engine, a replay, and [blame](blaming-a-cluster.md). So all that a
hang needs is to be turned into a crash. The hard part is not to do that to a host that is only slow, because a restart
adds a replay to its load.

## Options

We built only the last.

| option | why not |
|---|---|
| Renew the lease from the loop, and only while the engine answers. | It does nothing for a fleet of one host, and it moves sixty clusters to mend one thread. We kept it for one case, below. |
| systemd's `WatchdogSec`. | `coppice up` has no systemd, and it would see neither the engine's threads nor the culprit. |
| Watch each cluster's clock. | Clocks stand still for good reasons: a pause, a stepped clock, a memory stall, a turn that is long in coming. Each would need an exemption that must never be forgotten. |
| A ping of the engine, alone. | The thread that reads requests answers while a guest's thread spins. It found 1 of the 9. |
| **A ping, and a heartbeat from each thread.** | |

A thread is the right thing to watch because overload does not lengthen its steps much. A host with too many clusters makes each wait
longer for a turn, but a turn still ends within 20 ms. A cluster that is stalled for memory gives its thread back.

## What is not a hang

- **A pause of the machine.** The watcher counts its own looks, 48 of them, and reads no clock. A pause delays one look.
- **A slow disk.** The engine reaches disks only through the daemon, in one function, which marks the wait. Other threads
  that use no CPU meanwhile are excused too, since the waiting one may hold a lock. One that spins is not.
- **A long job.** Hashing a large cut takes many seconds and has no natural steps, so for jobs any CPU time is progress.
  The price is that a job that spins is found only [after minutes](bugs/new-crashes-that-blamed-nobody.md).
- **A loop that waits for a disk**, as the kernel's state `D` shows. A new daemon would need the same disk, so this one only
  stops renewing its lease. That alone was not enough: with its log on a frozen file system, it still answered gRPC's pings, and
  a client went on waiting for it. So it restarts once others have adopted its clusters. That client was then answered after 25 s.

We thought of doubling the limit after each restart, as a guard against restarting in a loop. But the third hang would then break
the promise of 30 s, and a cluster is quarantined only at its third.

Idle threads wake every 2 s to beat. Without that, a worker that is stuck before it takes its next task would hold a slot
and never be suspected.

## Stopping each thread in turn

One host with a live cluster, on a machine with three or four times as many runnable threads as cores. A tracer stopped one thread, and
a client then forked, ran a command and pruned, over and over. One run each.

| thread of the engine | found | the slowest round |
|---|---|---|
| The reader of requests | by the daemon | 12.8 s |
| A guest's | by the engine | 12.8 s |
| Alarms, meter, reclaimer, four jobs | by the engine | 1.9 to 5.3 s, which is the recovery |
| The heap's, the prefaulter, the watchdog | no | 0.2 s |

The same in the daemon was a surprise. We had expected only the loop to matter, but 9 more of its 33 threads held up the client.
Four poll for gRPC, where one that stops can hold the sockets for all. They now beat too. One listens to the engine, and the daemon now
restarts if a killed engine's end is not noticed. The others, which include the tree journal's and gRPC's own, are still unwatched.

A tracer also showed that a killed process may never be reaped, so the daemon waits at most 5 s for that.

# How the daemon waits

## The problem

Nearly all that the daemon does is wait: for the engine, for etcd, for a disk, for a command that may
take an hour. A host with 600 stepped clusters can have 600 such calls open. And the waits fall in the
middle of jobs whose order is the whole point. A fork is cut, reserve, record, start; a command is
stamp, run, journal, answer. We wanted each to read as that list, with its errors returned and its
reservations undone by destructors, and we wanted no thread for each command.

## The options

1. **A thread for each call** (gRPC's synchronous API), with locks on shared state.
2. **Callbacks** (gRPC's callback API). No threads, but each job is cut into a piece for each wait.
3. **Fibers on one thread** (Boost.Fiber), over gRPC's completion queue.
4. **C++20 coroutines** on one thread. We did not build this. It would be as cheap as fibers, but every
   function between a handler and a wait becomes a coroutine, and `ASSIGN_OR_RETURN` needs a twin. So
   would the set-up code in src/environment, which calls back into us and knows nothing of waiting.

`experiments/waiting_calls.cc` is the first three as small servers; the third is our real `RpcServer`.
A client parks 600 calls, makes one more behind them, and then has them all answered. These are
medians (and maxima) of 10 rounds, over a local socket without TLS, on 32 cores with a load of about 30.
Threads and fibers were run twice.

| | threads | callbacks | fibers |
|---|---|---|---|
| threads in the server | 640, 640 | 55 | 41, 42 |
| resident memory, MiB | 57, 57 | 40 | 35, 39 |
| a call behind the burst, ms | 102 (940), 99 (125) | 12 (33) | 1.4 (10), 7.6 (12) |
| answering all 600, ms | 56 (89), 48 (66) | 19 (33) | 28 (63), 17 (20) |
| a call after a quiet second, ms (of 40) | 0.64 (3.1), 0.62 (3.1) | 0.61 (5.5) | 0.71 (1.0), 0.62 (1.5) |

We had expected memory to rule threads out. It does not: 600 cost 20 MiB. What rules them out is the
third row. A fork that arrives behind a burst of commands waits about 100 ms while gRPC starts their
threads, and its whole allowance is 20. We had also expected the callback API to stall after a quiet
spell, since we remembered its pollers sleeping when idle. We saw nothing of the kind. Callbacks and
fibers are about equally fast, so between those two we chose by how the code reads.

## What one thread buys

There is no lock in src/host outside `loop.cc`. More useful still, nothing changes between two waits,
and several of our promises are exactly of that form. "Check that the cluster has not been lost, and
queue its instant for the journal" must not have an engine crash and a recovery in the middle, or a
client could be shown a time that the recovered cluster never reached. Here it is two adjacent lines.

The engine's replies and events reach the loop in the order in which they were sent. That gives a fork
its consistent view of the parent's tasks for free, with one catch: by the time that a woken fiber
runs, later events may have been handled. So `EngineLink::Call` takes a function that runs at the reply
itself.

## What it costs

Whatever blocks must go to a spare thread, through `Blocking`. There are at most 64, so jobs that hold
one for long (exports, image builds) are limited in number, or slow clients could starve the journal.
Journal syncs share one thread, however many commands wait for them.

Every reply is serialized on the loop, so a 100 MiB result delays other calls by a copy of that size.
And Debian's Boost switches stacks without telling the sanitizers, so [we have to](sanitizing-a-host.md).

## A wrong turn next door

Our first crash tests took 15 s for each kill, and we blamed recovery. The log said otherwise: the host
served after 0.06 s and had every cluster back within 1.3 s. The Python client took 12.7 s to
reconnect, because gRPC moves a handshake along only while some call waits for it, and our retries
failed fast. With a retry that waits, the first answer came 0.25 to 0.33 s after the kill.

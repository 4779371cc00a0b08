# Blaming a cluster

## The problem

A crash of the engine costs a replay. But a cluster is a function of its inputs, so a guest that has found a bug finds
it again in the replay. The host would crash for ever, and none of its sixty other clusters would get far. If an
operator then drained or killed that host, the guest would go on to the next.

So the cluster must be found and stopped. Stopping the wrong one is nearly as bad, and engines die for innocent reasons
all the time: the kernel runs out of memory, or someone sends `kill -9`, as our own tests do all day.

## Finding it

We built only the last of these.

| option | why not |
|---|---|
| Count the crashes that each cluster was present at. | Every neighbour is present at them all, and a `kill -9` counts too. |
| Note in shared memory which clusters are running. | It survives SIGKILL, which is just the case that should blame nobody. On 32 threads it names 32 suspects. |
| Bisect: recover half of the clusters, and see. | It needs no trust in the engine, and would catch a bug that corrupts a neighbour. But it takes six rounds for sixty clusters, the innocent wait meanwhile, and nothing says how long a round without a crash must last. |
| A process for each cluster. | Siblings share pages through one pool, and a fork would have to start 48 processes. |
| **The thread that crashes says which cluster it was running.** | |

That costs two stores to a thread-local word in each turn. The handler writes one line to standard error, which the
daemon now reads anyway. It runs on a stack of its own, since the crash may be an overflow. It is silent unless the
kernel raised the signal for this thread's own instruction, or the process raised it itself. Two innocent crashes look
like guilty ones, because they end in `abort` on a cluster's thread: no memory, and no thread to be had. The page pool
used to treat a failed `mmap` as a broken invariant; now it throws `bad_alloc`, and the handler knows both exceptions.

We wanted to ask for more proof: that the crash recurs at the same guest instant, as a deterministic one must. But an
input that crashed the engine before it was journalled is sent again by its client, and enters at another instant. So
the rule is a count, three in an hour.

A training step gives 48 siblings the same commands. At three crashes each that is 144. So siblings' crashes count
together, but a cluster is quarantined only at a crash of its own: 50 crashes, and no sibling is condemned unheard.

A replay runs in a scratch copy, which has no name in the tree. Its crashes count against the cluster that is being
recovered. An environment's first boot has no cluster at all, and nothing but its client's retry would run it again,
so it gets an error that clients do not retry.

## Stopping it

The quarantine is one field of the cluster's settings in the journal, so restarts, failover, pruning and expiry needed
no new code. A drain did, since it used to take a checkpoint first. The count of crashes was at first only in the daemon's memory,
and [is now in a file](bugs/new-crashes-that-blamed-nobody.md).

A released cluster comes back paused. Recovery stops at the last instant that a client was shown, which is before the
crash. So its state can be exported, or forked from before the fatal command, while the bug is still there.

## Giving up root

The engine's prompt threads run at nice −15, which [the slowest forks](the-slowest-forks.md) needed, and most of them
start long after the engine has been confined. Keeping `CAP_SYS_NICE` for them would let a rogue engine take real-time
priority and stop the host. Raising `RLIMIT_NICE` first needs a capability that root lacked on our own test machine.
So the first thread rises before it gives up the right to. Threads that it starts inherit that, and those that run
guests step down, which anyone may do.

Capabilities belong to threads, not processes, and jemalloc starts a thread before `main`. Changing user reaches every
thread, but `capset` does not. So that thread is stopped meanwhile.

Reading the daemon as a rogue engine would, we found three holes. A reply with too many clock readings was used to index
an array. Four bytes that claimed a length made the daemon allocate and clear a gibibyte, on each of 17 sockets. And the
engine's standard error was the daemon's own: the log, or the operator's terminal, open for reading too.

## What it costs

Nothing that we can measure. `bench/forks.py idle --forks 300 --usable-every 5` on 16 cores of a machine that ran
nothing else, by turns, in milliseconds:

| | ready p50 | ready p99 | usable p50 | a command, p50 |
|---|---|---|---|---|
| before | 4.7, 4.2, 6.1 | 11.2, 9.6, 13.8 | 83, 77, 100 | 6.0, 5.2, 7.4 |
| after | 4.7, 4.5, 5.6 | 10.0, 9.1, 11.5 | 85, 82, 94 | 5.7, 5.6, 6.9 |

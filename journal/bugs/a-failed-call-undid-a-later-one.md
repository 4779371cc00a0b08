# A write or a command that had failed undid a later one

**A call's task outlived the failure that its client was told of, and could finish after a later call (L01, W01).
Later calls now wait for a task that no call attends.** [unattended_tasks.h](../../src/host/api/unattended_tasks.h) has the rule.

**How it showed.** A tester of the clients (a model) killed a host during a `write` of 15 MiB, which raised `Unavailable`. A second write of that file succeeded and read back, and a moment of guest time later the file had the first one's contents.
A `coppice cp` that was killed did the same with no fault of the fleet. And a command whose deadline had been reported while its host was down ran on after the recovery, for 30 s.

**Cause.** Inputs were kept in order only up to their entry. A task that had entered went on beside later ones until it counted as abandoned. An Exec's deadline was a timer in its first owner's memory.

**The choice.** A host cannot tell a client that has given up from one that is about to retry.

| option | verdict |
|---|---|
| The client cancels before its next call. | Kept, since it spares the wait. But it cannot cover another process, or a dead one. |
| The agent publishes one path's writes in order. | No. It misses commands, folders and links, and clusters keep the agent that they booted with. |
| The host kills unattended tasks when a later call comes. | No. After a crash every task is unattended, so the first call to arrive would kill the work of clients that are retrying. |
| The same, after a few seconds. | No. That is a guess, and it breaks the promise that a retry within 30 s loses nothing. |
| The later call waits until the task ends, is killed, or hears from its client. | Chosen. It can only cost time. |

A command with a request id of the caller's own holds up nobody, unless it had a deadline. The manual tells such a caller to repeat it, and it may do other things first.

A task's start now records how it holds up later calls, and what its deadline allowed. A new owner allows an Exec that whole time again, since no host knows how much has passed. No later call can see what it does meanwhile.

**Tests.** `test_failed_calls.py`.

**Cost.** After a client has died or given up in a long command, or in the middle of a folder, the next call about that cluster waits for up to 30 s. A stepped cluster runs at wall pace during that wait.
A call that meets no such task pays a look through the cluster's running tasks. Each start has up to 12 more bytes in the journal.

**What is left.** A backup does not wait, so a cluster that is restored from one can have a failed write half done. A host that has not yet noticed that a client's connection is dead still counts its task as attended.

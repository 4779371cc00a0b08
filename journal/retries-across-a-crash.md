# A retried command happens once, and gets its result

## The problem

A client sends `docker service scale`, and the host dies. The client cannot know whether it ran, so it
sends it again. It must not run twice, and the client must get the output of the one run. The same goes
for a stream that is half read.

## Options

**Journal the results.** This is the usual answer, and it puts every byte of output through etcd or the
store before the client has it. We did not build it, since the output is already implied by what we do
journal.

**Let replay make them again.** The input carries the request's id. Recovery replays the input, the
guest prints the same bytes at the same instant, and the host files them under that id, exactly as it did
the first time (`TaskLog`). Clients pull by id and offset, and the host pushes nothing. So there is no
"already delivered" mark to keep durable, and a replay cannot deliver anything twice.

Three things followed that we had not foreseen.

- **A checkpoint ends the replay.** Inputs before it are collected, and with them the ids. So the task
  log is stored beside each checkpoint. It is not in the cut, because ids differ between siblings and a
  cut must not. `host.checkpoint_without_tasks` plants this bug, and tests/test_recovery.py catches it.
- **An advance has no input** to carry its id. It now gives a `Mark`, which changes nothing in the cut, and runs
  until that mark's instant plus the duration. A retry finds the mark and finishes the same advance.
- **A reseed comes after the fork's transaction**, so a crash between the two would leave siblings with
  the same random state. A second write would have doubled the fork's time in etcd. Instead the fork records that it was
  asked for, and the seed is a hash of the child's id. Recovery gives the same input at the same instant.

## Streams and the stepped clock

At first a started process kept a stepped cluster's time moving, as any command does. Then a server left
running, or an open forwarded port, ran its cluster flat out for ever, and every fork of it too; and each
later command entered at an instant that depended on the wall clock. Now time moves for a streaming task
only while a client waits on it, and the engine halts at that task's next output. Two siblings that read
three lines from a process, with any pauses between, show the same clock after each.

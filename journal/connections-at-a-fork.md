# Connections at a fork, and on a clock that stands still

A forwarded connection has one end in a guest and the other in somebody's `ssh` or `docker`. A fork
copies the first end and cannot copy the second. At first we did nothing about that: like any running
task, the connection carried on in every child. So each child had a server holding a session that would
never speak again, perhaps with a lock or a lease, and nothing ever closed it.

## Where to close it

It has to be closed in the same way in every sibling, on whichever host, and again in every replay. We
weighed three places, and built the third.

1. **In the cut**: a child's state is the parent's, less its connections. But then there are two kinds of
   cut, those that a fork starts from and those that a recovery does, and a replay would have to change the state at
   each generation that it passes through. "A cluster is a function of its cut and its inputs" would gain an exception.
2. **A new input, "hang up everything".** It is one record for each child. But the cluster would have to
   remember which commands are connections, which changes its saved form. And after a crash we could not tell from the count
   of inputs alone whether this one or the reseed had been recorded.
3. **The cancellation that we had already**, once for each connection, as the child's first inputs. The host's
   task log marks a connection as *severed* whenever it passes to a child. Whoever launches a cluster, after a fork
   or a recovery, cancels the severed ones that are still open. The child is paused until then, so they enter at the
   instant of the cut; and time is never recorded ahead of an input, so a crash that keeps only some of them
   gives the rest at that same instant.

The third needed no change below the daemon, and costs a fork with no connections nothing. Its price is one
journal record for each connection and child. With `COPPICE_PLANT=host.forks_keep_connections` the test
fails, as it should.

A cancelled connection used to be closed in the ordinary way. A server that reads to the end of its input would then
take half an upload for all of it, in every child. It is now reset, and so is the client's end when the
machine's fails.

## The stepped clock

A stepped cluster runs while a client waits for a task, as fast as it can. An idle shell or connection
is a client that waits for ever. We left one idle for five seconds, on a busy machine:

| | guest seconds that passed | CPU seconds |
|---|---|---|
| `minimal`, as fast as it can | 28,470 | 4.9 |
| `minimal`, at wall pace | 5.0 | 0.2 |
| `swarm`, as fast as it can | 43 | 5.5 |
| `swarm`, at wall pace | 5.0 | 0.9 |

Eight hours go by while someone reaches for a key, and sshd allows two minutes for a login. We could have refused
shells and forwards on stepped clusters, but those are the ones that people train on, and want to look
into. We could have run the guest only until it falls idle after each input, but a server that answers from a timer would
never answer. So a wait can ask for wall pace, and the engine then plans for that cluster as for a live one. Connections and
terminals at the command line ask for it. A Python `start` does not: a program that reads a process line by line wants its
sleeps skipped, and the same clock in every sibling.

## Speed

We expected to have to pipeline the stream: each piece that goes in is stored, copied and journalled before
the next is sent, and the agent escapes every byte on an emulated CPU. The first measurement showed 31 to 75 MB/s against
a goal of 20, so we left the protocol alone. But that was one host and a live clock, and the other cases each had a
bottleneck of their own. The machine was overloaded for all that follows.

**Out of a stepped cluster: 5 to 6 MB/s.** It halts at a task's next output, which is one frame of 32 KiB, and each
answer waits for a write to the journal. A download now asks for 256 KiB at a time. The engine halts at that
count of bytes and not when the daemon says so, which keeps siblings that download the same file identical. A
connection promises no such thing, so its cluster runs on during the write. That gave 23 to 33 MB/s.

**Into a fleet of three: 10 to 11 MB/s.** Each piece of 512 KiB waits for three disks. Files now go in pieces of 4 MiB, which
gave 17 to 20 in one round, in which the unchanged ports also rose, to 13 and 14. We left connections as they were: a server may
stop reading, a machine holds at most 64 MiB of waiting input, and eight stalled connections would use that up.
The real cure is to have several pieces on their way at once, and we have not built it.
[earlier-measurements.md](earlier-measurements.md#transfers) has the figures.

## Folders from a hostile guest

`coppice cp` used to give a guest's archive to GNU tar, which refuses `..` and absolute names, and does not write
through a link from the same archive. It does write through a link that is there already. We tried it: so a guest
could leave a link in one copy, and write to any of the user's files in the next. Both clients now unpack for themselves. Every
folder on the way must be a real one, and a file is always made anew.

We also leave out links that lead outside, since a trainer that reads a downloaded "log" may put it in a prompt.
Checking that a link's text stays inside is not enough: with `a` leading to `.`, `a/../secret` looks
harmless. So a link may climb first and then only descend. Hard links are resolved in the guest, because a
hard link to a symbolic link moves it to where it climbs further.

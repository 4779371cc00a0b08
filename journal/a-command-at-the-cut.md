# A command that is running at the cut

A stepped cluster runs while it has a command to finish. A command that the parent is running at a fork is in
the cut, so it goes on in every copy, and we had let it move their clocks too. We had not seen what follows.
Each copy set off by itself, the client's first command found each at another instant, and siblings that were
given the same commands parted.

[The audit's](../docs/audit.md) load found it, twice, when a read happened to be running in the root as it forked
three stepped siblings. Their machines ended 0.2 to 0.6 ms of guest time apart. The translator had been rewritten
that hour, but was not to blame: the journal showed an input entering at 2,470.4 ms, while the inherited read ran
until 2,470.6.

**Call it a limit** (855b420). Overlapping commands part siblings, and this is an overlap. But a trainer that forks
a busy parent has not overlapped anything in the copies, and would get noise with no warning. It also meant changing
the load that had found the fault. We took that change out again.

**Cancel the command in the copies**, as [connections are](connections-at-a-fork.md). Not built: a half-finished
`docker service update` is just what a fork must keep.

**Finish it before the fork returns.** Not built: it may never end.

**Leave it running, but let it move no clock** (3bbe374). Chosen. Which commands a stepped clock waits for is a matter
of scheduling, which no guest can see, so nothing in the cut changed. The engine takes every command that a cluster
starts with to be its parent's. After a crash or a move that is wrong, since a client may still be waiting, so the host
then names the cluster's own. `test_forking.py` has a test for each half, and each fails with its half taken out.
(Now the client's retry names them: see [ending a call](ending-a-call.md).)

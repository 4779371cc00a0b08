# A host that died every six seconds kept its clusters

**A host that was killed 5.4 s after each start, and restarted at once, never finished a replay of 9 s and never gave the cluster up.
A life now counts as short by what it left undone, and not by how long it lasted.**

**Found by** a model that stressed the fleet.

**Cause.** A process that lasted 5 s cleared the count of short lives, and a recovery saves its progress only after 8 s. So did a process that gave one answer, though another cluster starved.

**Fix.** The 5 s are gone. [`LifeWatch`](../../src/host/life_watch.h) clears the count once the process has run a cluster for a client, has recovered all that it started with, and has seen the end of the commands that were running by then.
The last condition covers a command that takes longer than a life, and so begins again in each. A life that ends during its recoveries counts three times, so the fifth process stays away.

**Why not hand over at the second interruption.** A sound host is often killed twice in a rolling failure, and staying away costs it 30 s and all its clusters.

**Cost.** A host whose clusters nobody uses stays away once after ten crashes, however far apart. A stop by a signal clears the count.

**Tests.** `test_starts_and_stops.py`: `keep_being_cut_short` and `a_command_that_never_ends`.

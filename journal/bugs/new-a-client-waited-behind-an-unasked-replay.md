# A client waited behind a replay that nobody had asked for

**A replay counts as asked for while it holds up a cluster that is. That removes waits of up to 47 s that the audit's logs show. It does not make `check` quick on an overloaded host.**

**How it showed.** A tester of the core ran the audit on a machine with a load of 120 to 180 on 32 cores, with one thread for each host's 20 to 45 clusters. `check` took 337 s (seed 8841101) and 596 s (seed 8841202), and one command 717 s. A developer found this cause in the logs.

**Cause.** Relatives share the replay of an ancestor's history: one does it, and the others wait for its turn to end. The queue ranked that replay by its own cluster alone.
So if nobody had asked for that one, it stood behind every replay that was asked for, and had one share in place of 64, though a client waited for a relative.
In the first seed a command waited 47 s for such a replay, which took 0.14 s of CPU time. Over both seeds, nine unasked replays of over 20 s ended just as one that a request had started began.

**Fix.** `ReplayQueue` knows which clusters wait for which segment, and `Place::is_asked_for` takes them in.

**Tests.** `test_stalled_replays.py: hastens_the_replay_of_an_ancestor`, in which the planted `replay.starve_unasked` gives an unasked replay no time. Without the fix its call never ends. `ReplayQueueTest.OneThatHoldsUpAnAskedClusterCountsAsAskedFor`.

**Cost.** None to speak of. The client still waits for the whole segment, even past the point where its own cluster left it.

**What remains.** The two seeds were not run again, and this explains only a part of their waits.

- `check` waits for every recovery on every host. In the first seed it began just after all hosts had restarted, and ended 4 s after the last recovery of the slowest. That host finished replays all along, one at a time: the last three took 3 to 4 s of CPU time, and 44 to 74 s each.
- In the second, a fault came about every 20 s. `check` failed and began again several times, and the command's cluster was recovered at least three times.
- The logs show no sign of a lost wake-up, and no thread runs with a lowered priority. There was no run on a quiet machine to compare with.
- Only a cluster that is asked for lends its rank. A move or a `fork(at=)` that waits for a segment does not.

**Later.** `check` now waits 20 s for a host's replays. If the host is still replaying then, and its store has no problem, the clusters that are not yet open are counted as `clusters_replaying`. Their checkpoints and inputs have been verified, as an unloaded cluster's are.
It still begins again when a host fails, since what the others had counted is then out of date. `test_stalled_replays.py: check_ends`.

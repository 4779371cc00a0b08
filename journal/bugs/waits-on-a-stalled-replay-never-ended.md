# Waits on a stalled replay never ended

**A replay that did not fit in memory or on the disk held up SIGTERM, `drain` and `fork(at=)` for ever, while `doctor` said "none stalled".
Every replay is now watched. H01, H02 and K36 of ee228749's list.**

**Found by** a model that tested storage, and one that examined the known issues.

**How it showed.** With 400 MiB of memory, a full disk and a cluster that had written 450 MiB:

- A host that was handing the cluster to that one still ran 150 s after SIGTERM.
- After a restart there, a drain never ended, beside an empty host.
- A fork of a moment that no longer fitted was neither made nor refused.

**Cause.** Only the check that follows a fork of the past looked for a stall. A replay was in no cluster's status.

**Fix.** `StalledReplays` watches each replay. After 10 s of a stall with no progress it ends it as `BudgetExceeded`, and so frees its memory.
A recovery is left to go on, since to begin it again would waste its work. It is reported instead. A move then takes the history alone, a stop goes ahead, and any wait that no client can end gets an error.
A move's replay from the journal also ends with that move.

Our first test of progress was that the guest's clock had moved. But with a full disk, compression still frees about 1 MiB a second, and a replay crept on for over a minute in two runs of four.
That may also be why the same fork was made in one run and refused in the next. Progress is now 32 MiB, or a second of CPU time, in 10 s.

**Cost.** One request to the engine every half second of a replay. A fork of the past is refused even if room would have come after 11 s.

**Tests.** `test_stalled_replays.py`: `a_moment_that_no_longer_fits`, `a_stalled_recovery` and `no_room_to_replay`.

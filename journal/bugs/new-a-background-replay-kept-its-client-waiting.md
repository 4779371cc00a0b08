# A replay in the background kept a client waiting for minutes

**A part of a replay that nobody waits for now has one share, and is assured of it as any other is. Found by the tester of the core.**

**How it showed.** On a host of one thread, with short forks coming all the time, a recovery took 867 s for 0.6 s of CPU time, though a client had asked for the cluster.

**Cause.** A paused cluster is recovered in the background, a part at a time, and a client's arrival changes only the next part. The scheduler assures no time to background work, so the part under way need never end.

**Fix.** `Pilot::PlanReplay` always asks as for a command. Such a part has one share in place of 64, so that it does not crowd commands out.

**Test.** `SharesTest.AReplayInTheBackgroundHasOneShareAndIsAssuredOfIt`, which fails without the fix. The tester's load gave no answer in 55 s before, and one in 2 s after, in one run each.

**Limits.** Beside first commands that never let up, any replay gets only a few per cent of a thread, as [engine.md](../../src/engine/README.md) allows. Under that load a recovery of 4.4 s of CPU time took over a minute in one run, and 19 s in another.

**Cost.** On a busy host, paused clusters that nobody has asked for are recovered more slowly.

**Its first part was still too long.** On a host of one thread with about 50 clusters, a move waited 285 s for a replay of 0.1 s, which took 1 s of CPU time. Found by a tester of the core, once, on an overloaded machine.
By reading, the replay had begun before anybody asked for it, as one part of up to 250 ms. Such a replay now begins with 1 ms, and its parts double only while they end within 100 ms.
The test is `test_stalled_replays.py: short_parts`. It counts the parts, since the stall itself was not reproduced. That costs about eight more round trips to the engine.
A long part can still begin just before the guests or the host get busy.

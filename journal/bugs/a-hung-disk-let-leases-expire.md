# A hung disk let a running trainer's leases expire

**While a host's store hung, no lease could be renewed, yet times to live ran on, and all of a trainer's clusters were pruned.
The journal now has threads of its own, and a time to live runs only while a renewal could get through. L03 of ee228749's list.**

**Found by** a model that checked a record of clients' requests under faults.

**How it showed.** 48 leased clusters were each sent a file while syncs hung for 35 s. The lease's `ttl` was 20 s. All 48 were pruned.

**Causes.**

- Calls of the disk and of the journal shared 64 threads. The writes took them all, and `List` and `Update` waited behind them.
- The clock of times to live has a thread of its own, and asked only whether the host had started. It also ran while the loop was hung.

**Fix.** Spare threads are in three pools: the journal's, that of other hosts' page faults, and the rest. The second is there because
bulk fetches could take every thread too, and a fault that then timed out cost its cluster a replay.

The job that prunes expired clusters now waits in each queue that a renewal waits in. A host moves the clock only if that job has got through in the last second,
with room for one more call. A list of reasons to stop the clock would have missed the next reason.

**Cost.** Up to eight more idle threads. On a fleet whose every host is over a second behind, clusters expire later by that time.

**Tests.** `test_hangs.py`: `renewals_are_served_while_a_hung_disk` and `time_to_live_stands_still`.

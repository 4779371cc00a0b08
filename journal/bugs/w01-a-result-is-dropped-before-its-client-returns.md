# A result was dropped before its client could return

**A result that was sent is kept for the same ten minutes as any other, since sending does not show that it arrived.
If one really is gone the error is RESULT_LOST, and a task that was killed for its client's absence, or by Cancel, ends as CANCELLED.
Neither can be taken for a missing file, or for something that a guest did.**

**How it showed.** A client was cut off for 15 s while a reply of 2 MB was on its way. Its own retry got `NotFound`, and `coppice.rl` scored a correct repair as 0. After 40 s a running command
had been killed as abandoned, with `TaskFailed`, which was scored too, and shown to the policy.

**Cause.** To save memory, delivered results of over 1 MiB went after 10 s. And the host had no reasons of its own for these two failures.

**Fix.** The brief retention is gone, which is affordable now that [output goes to the store](h01-held-results-have-no-bound.md). The cap of 256 MiB for each cluster spares what a client has asked for in the last 30 s.
A task log remembers the highest task that each machine has forgotten, so that Receive can tell a lost task from one that never was.
In Python the errors are `ResultLost` and `Cancelled`. The second is a `TaskFailed`, so existing handlers still catch it. The other half of the fix is in the client: `coppice.rl`, Gymnasium and MCP raise both.

**Tests.** `test_held_output.py: never_arrived`, which fails on 3105860; `task_log_test.cc: AResultThatWasSent` and `AResultOverTheCap`; and for `Cancelled`, `test_recovery.py` and `test_deadlines.py`.
`AResultThatWasSent` replaces a test that required the loss after 10 s.

**Cost.** Checkpoints, standbys and moves carry ten minutes of results, up to 256 MiB and whatever is younger than 30 s, where they carried 10 s of them. Large results begin pages, so successive checkpoints share them.
The API has two new reasons, which a client of an earlier release raises as plain `Error`, and which a host of an earlier release passes on as INTERNAL.

**After a crash.** A replay applied the cap too, though it cannot tell which results were delivered or awaited, so it dropped the oldest. A result that was asked for just before the crash
was RESULT_LOST behind 320 MB of later ones. Now a replay drops nothing, and a saved log records which results were delivered. One that is restored with no such record is *in doubt*: the cap
does not count it until it has been delivered, or ten minutes have passed. That time is saved too, so a cluster that keeps moving does not keep its results for ever.
The tests are `test_result_recovery.py: outlasts_a_crash`, which failed before, and `task_log_test.cc: ResultsOfAReplay`.

That costs disk and traffic. A replay holds all the output since its checkpoint, within [the host's limits](h01-held-results-have-no-bound.md), and for ten minutes after a recovery the cluster's
checkpoints and moves carry it. `TaskRecord` has two new fields, `delivered` and `in_doubt_for_s`. An earlier release ignores them, and applies the cap as it always did.

Found by the review of commit 3105860 that covered the API and the clients, and the one that covered what the documents already admitted.

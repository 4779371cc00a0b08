# An export kept a cancelled command

**After a deadline had passed on a dead host, the same client's `export` still had the command running, and so had every import.
`export`, `capture` and both sides of a `diff` now deliver a pending cancellation first.**

**Found by** a model that checked a record of clients' calls against the promises.

**Cause.** Only calls with one reply delivered what was pending, and only for the cluster that they were sent to.

**Fix.** The two streams call `Connection.deliver_pending` too, and a diff is about both its clusters.

**Cost.** None, unless a cancellation is pending.

**Test.** `test_pending_cancellations.py`.

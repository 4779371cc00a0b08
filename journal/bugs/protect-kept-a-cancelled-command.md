# `protect` kept a cancelled command

**After a deadline had passed on a dead host, the same client's `protect`, `keep` or `resume` left the command running, so a backup could hold it.
These calls now try to deliver the cancellation first.
They try for at most 2 s, since they must work while the owner is down.**

**Found by** a model that checked a record of clients' calls, by reading.

**Cause.** Calls that only write the journal skipped all that was pending.

**Fix.** `Connection.offer_cancellations`, before every update but a renewal, and for the winners of `keep`. It takes at most half of what is left of a deadline.

Another lead was that `Connection.cancel` swallows the one `DataLoss` that tells of a fleet that went back. It does not: its calls show no receipt.

**Cost.** None, unless a cancellation is pending. Then up to 2 s while the owner is down.

**Test.** `test_pending_cancellations.py`.

# A replay revived a cancellation that had been forgotten

**The mark of an advance removes any earlier cancellation of its id from the task log.**

**How it showed.** Found by a developer, by reading, and shown only in the task log itself. An advance with a chosen id is cancelled. Over ten minutes later that is forgotten, and the id is used for a new advance.
If the cluster is then replayed, a retry of the new advance is told that it was cancelled, and stops short.

**Cause.** A replay notes every input since its checkpoint, and forgets nothing. A command's own record already took precedence over such a mark, and an advance's did not.

**Fix.** `TaskLog::Note`. No advance begins while its cancellation is known, so one that comes before its mark had been forgotten.

**Test.** `task_log_test.cc: AnAdvanceReplacesAnEarlierCancellationOfItsId`. It fails without the fix.

**Cost.** None.

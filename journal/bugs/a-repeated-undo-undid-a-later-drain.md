# A repeated undo undid a later drain

**If the reply to `drain --undo` was lost, its automatic repeat undid a later drain, which had been confirmed.
The repeat now does nothing.**

**Found by** a model that checked a record of clients' calls against the promises.

**Cause.** A drain has no request id, and only the repeat of a drain was guarded.

**Fix.** Every undo is noted, even of a host that is not drained. A repeat that finds an undo since it was first sent succeeds at once. If that undo was another client's, the two overlapped, and count as one.

**Cost.** None.

**Test.** `test_late_repeats.py: repeat_of_an_undo`.

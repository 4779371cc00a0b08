# A stalled recovery held a backup for ever

**A backup counted its three minutes only between calls of `Save`, and `Save` waited for a recovery without end. Nothing was saved, and the folder stayed locked.
`Save` now says how long to wait. This is H11 of fc7e6b33's list.**

**Found by** a tester of the operator's tools (a model), with a full disk under a cluster that did not fit in memory.

**Fix.** The host gives up on the recovery's wait, and names the stall if there is one. A deadline on the whole call would have been simpler, but a large cluster whose checkpoint takes over three minutes could then never be saved.

After one such wait, the host's other clusters get ten seconds each, or none while a recovery there is stalled. Otherwise a thousand of them would hold the backup for half a day. Other hosts' clusters keep their three minutes.

`export` and `save` still wait, like any call on that one cluster. They hold no lock, and nothing else waits for them.

**Test.** `test_large_backups.py`: `a_recovery_that_never_ends`.

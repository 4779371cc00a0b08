# A repeated drain undid its undo

**`drain --undo` was confirmed while a client was repeating a drain of a host that was down.
The next repeat drained the host again.
That repeat is now refused.**

**Found by** a model that checked clients' records against the promises.

**Cause.** Each attempt began the drain afresh, and only one that was under way noticed an undo.

**Fix.** An undo writes `tree/undrained/NAME`, and clients say when they first sent a drain, as they do for requests that have ids. A request id would have been forgotten during a drain of over ten minutes.

**Cost.** A key for each host whose drain was ever undone. A drain whose first attempt fails, within 10 s of another client's undo, may be refused needlessly.

**Test.** `test_draining.py`: `stays_undone`.

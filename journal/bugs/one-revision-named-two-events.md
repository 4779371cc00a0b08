# One revision named different events at different hosts

**A host put its own "engine stopped" and "warning" into the stream of the tree's changes, and numbered them from the same counter. Other hosts never had them, and reported no gap.
They are no longer events. This is W14 of fc7e6b33's list.**

**Found by** a tester of the clients (a model).

**Fix.** We deleted them. The manual describes events only as changes to the tree, and the tests filtered the warnings out. Both are still in the host's log, and the engine's exits are counted.
Recording them in etcd would have kept them, but a warning is often that etcd cannot be written.

**Cost.** A program that watched for those two undocumented kinds must read the logs or the counters.

**Test.** `test_event_gaps.py`: `changes_no_stream`.

# A cancelled call waited for a boot, or for an outage to end

**Cancelling a call of `rl.aio` could take minutes: the rest of a first boot, or the client's whole patience for each call and clean-up.
It now takes a few seconds.**

**Found by.** A model that tested the clients, by reading.

**Cause.** Such a call runs in a thread, and its scope could end only commands and waits for room. The blocks that a cancellation leaves then began new calls, with all their patience.

**Fix.** A cancelled scope ends a create's stream, the build of its images, and any call that has been failing for a second. It allows that second since the call may be a clean-up.
A block that is left by a cancellation closes in such a scope.

**Cost.** What an outage keeps it from pruning is left to its lease, or to its time to live.

**Test.** `test_fleet_failures_in_training.py: cancelling`.

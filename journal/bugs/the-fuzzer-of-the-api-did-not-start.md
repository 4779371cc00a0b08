# The fuzzer of the API did not start

**`fuzz-api` failed at its start, once a task's id held a hash of its cluster's.
Behind that, it could not fill in a receipt, the first signed 64-bit field of a request.
It now uses the id that `Start` returns, and makes such numbers.**

**Found by** CI.

**Cause.** The fuzzer took a machine's first task to be number 1. The changes to the API were tried with the end-to-end tests alone.

**Cost.** None.

**Test.** `fuzz-api`, which failed with each fault in turn.

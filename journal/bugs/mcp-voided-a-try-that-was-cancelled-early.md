# MCP voided a try that was cancelled early

**Under `coppice mcp --task`, an `act` that was cancelled within about a second voided the only try, on a sound fleet.**

**Found by.** A model that tested the clients.

**Cause.** The try goes on if the cluster had a core for half of the time. A host only samples CPU time, so between two samples the cluster seemed to have had none.

**Fix.** For a cancellation, the first 3 s are not held against the fleet.

**Cost.** None.

**Test.** `test_fleet_failures_in_training.py`, `cancelled_at_once`.

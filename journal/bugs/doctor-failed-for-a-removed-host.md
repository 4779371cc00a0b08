# `doctor` failed for a host that was removed

**After a drain and `hosts remove`, `doctor` exited with 1 for good, and advised starting that host.
It now warns that the address is no host's, and says where to delete it.**

**Who found it.** A model that tested the operator's tools.

**The cause and the fix.** Every silent address in `endpoints` was a problem. `doctor` now compares them with the fleet's hosts, and passes over one that is drained and down.
A listed host that has never joined looks the same as a removed one, so it too is only a warning.

**The cost.** A listed host that has never joined is only a warning.

**The test.** `test_operator_mistakes.py: a_host_that_was_removed`.

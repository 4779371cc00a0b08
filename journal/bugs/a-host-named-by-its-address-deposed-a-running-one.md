# A host that was named by its address deposed a running one

**An empty host with another's `--advertise` took its name, and a protected cluster was answered as `DataLoss`.
It is now refused while that host answers.**

**Who found it.** A model that tested the operator's tools.

**The cause and the fix.** `CheckNameIsFree` took a name from `--advertise` for one that the operator had chosen. Now only `--name` counts as that.

**What remains.** If the other host is down, the new one is taken for its replacement.

**The cost.** To replace a host that still answers takes `--name`.

**The test.** `test_operator_mistakes.py: advertises`.

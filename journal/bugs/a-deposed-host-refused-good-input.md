# A deposed host refused good input

**A host that was cut off from etcd, and did not know that its cluster had been adopted, told a retry that its offset left a gap. `coppice exec` ended with 125.
The host now confirms that it owns the cluster before it says so.**

**Found by** a model that repeated the record of clients' calls under faults.

**Cause.** Only answers that succeeded were confirmed. The refusal came from the host's own count of the task's input.

**Cost.** None, but for that refusal.

**Test.** `test_deposed_streams.py`.

# An export dropped the only whole copy of a cluster

**An export that met one flipped bit ended the cluster, whose memory had the only sound copy of that page.
A cluster is now ended for damage only after a repair, and only if all that its replay needs is found. L04 of ee228749's list.**

**Found by** a model that tested storage.

**How it showed.** On a lone host, a bit flipped in a protected cluster's checkpoint. After `export`, the cluster was `DataLoss` for good. `check` would have repaired it.

**Cause.** `RecoverIfDamaged` took any `DataLoss` for a page that the cluster lacked. But an export reads the store, and not the cluster. `Diff` likewise ended both clusters when one lacked a page.

**Fix.** `StoreMaintenance::RepairAndRecover` repairs first, and ends a cluster only if it can be rebuilt. An export ends none: its retry saves the cluster again.

**Cost.** A call that meets damage waits for a repair, and not only for a scrub.

**Test.** `test_last_copies.py`: `an_export_that_meets_damage`.

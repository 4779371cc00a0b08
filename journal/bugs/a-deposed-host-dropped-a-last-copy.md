# A deposed host dropped a cluster's last copy

**A host that stayed because its memory had a cluster's last copy exited as soon as others adopted that cluster.
It now first mends the stored checkpoint, or else exports the cluster. Part of L13 of ee228749's list.**

**Found by** a model that tested the fleet, by reading. It takes damage to every stored copy, a disk that refuses the repair, and a pause longer than the lease.

**Cause.** `OnDeposed` and `Host::OnChange` assumed that a deposed host has nothing to keep.

**Fix.** A host that has met damage keeps adopted clusters in memory until `StoreMaintenance::Rescue` has seen to them. A save mends the checkpoint if the cluster still has its pages.
If not, the cluster is exported to `rescued/`, and the log says how to import it.

A deposed host may record nothing, and its clock may have run past what the journal has, so its state cannot simply become the heir's.
Forbidding the adoption was the other choice. But all of that host's clusters would then wait for an operator if it died.

**What remains.** An exported cluster comes back under a new id. The old id is `DataLoss`, and the case of the test that asks for it is expected to fail.
To keep the id, the heir would have to take the export as a checkpoint, with the cluster's log of tasks, once it has checked that the journal has the same inputs. That has not been tried.

**Cost.** A deposed host with a last copy joins again only once its disk takes writes.

**Test.** `test_last_copies.py`: `though_it_is_deposed`.

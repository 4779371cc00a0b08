# Memory went before its stored copies were read

**A move, an unload or a parent's prune dropped the only sound copy of a page, if every stored copy was damaged and nothing had read one.
Each now has one copy read first, and mends it from memory if need be. What was left of L04 of ee228749's list.**

**Found by** a model that tested the fix of L04.

**How it showed.** One bit was flipped in both stores of a two-host fleet. After a drain or a `move`, or a fork to the other host and a prune of the parent, the cluster was `DataLoss` for good.

**Cause.** A host loads pages as it needs them, and a store says that it has a blob until a read fails. So "the other host holds the cut" and "another host has the checkpoint" proved nothing.
An earlier fix waited for a repair, but only of damage that had been met.

**Fix.** `StoreMaintenance::SecureStoredCopies` has each object of the cluster's replay read and checked, here or else by a holder. One that is sound nowhere is pulled together from all the copies and from the engine's memory, under its old name.
A move and an unload wait for that. A pruned cluster ends at once for its clients, but if it has descendants on other hosts, the engine keeps its pages until theirs have been checked.

Reading the whole store, as a stop does, would cost each move time in proportion to every cluster of the host. Remembering what was read lately would leave the same hole for that long.

**Cost.** A move first reads what its checkpoint does not share with the environment, and the large inputs since. Moves that overlap share one reading. A cluster with neither costs two reads of etcd.
A pruned parent's memory is freed that much later.

**What remains.** The environment's pages are not read, since every host stores them and keeps them open. A pruned parent [at first](a-pruned-parent-looked-after-four-forks.md) looked after only four descendants. A kill still loses a copy that only memory had.

**Test.** `test_last_copies.py`: `mends_damage_that_nothing_has_met`.

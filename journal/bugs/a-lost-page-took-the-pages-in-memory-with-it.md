# A lost page took with it the pages that only memory had

**A cluster that missed one spilled page was dropped at once, to be replayed. If its checkpoint was damaged too, the pages that could have mended that went with it.
The store is now mended from memory before the engine hears of a lost page. K8 of ee228749's list.**

**Found by** a model that read the project's own journal for known bugs.

**Cause.** The repair job raced with the cluster's next page fault, and the fault did not wait for it.

**Fix.** `FleetStore::MendFromRam` reads the whole store, asks the engine for each damaged blob by its hash, and writes those that it has. That needs no journal and no other host.

**Cost.** On a damaged store, the first lost page waits for a scrub. A sound store pays nothing.

**What remains** has no fix, since no copy is left. A cluster is lost if it lacks a page, and its checkpoint has also lost a part that memory no longer has.
A kill loses a copy that only memory had. With one host of three down, inputs are confirmed on two disks, as etcd's writes are.

**Test.** `test_last_copies.py`: `loses_a_spilled_page`.

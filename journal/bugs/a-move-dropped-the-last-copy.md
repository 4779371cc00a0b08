# A move dropped the last copy that memory had

**With one page damaged in every store and whole in memory, a move or a drain met the damage, and still let go of the cluster before the repair.
A move now waits for that repair, and is refused while the cluster's stored data is damaged.**

**Found by** a model that tried to break [the fix for exports](an-export-dropped-the-last-copy.md).

**Cause.** That the other host held the cluster's cut was taken for proof. But it reads stored pages only as it needs them.

**Fix.** `MigrationSource::RepairBeforeLeaving`, on a host that has met damage. A host whose disk hangs still moves its clusters.

**Cost.** None on a sound store.

**What remains.** Damage to every stored copy of a page is not found if nothing reads that page. A move then loses it, and so does pruning a parent whose children are all on other hosts.
To prevent that, each move and prune would have to read all that the cluster inherits.

**Tests.** `test_last_copies.py`: `a_move_that_meets_damage`. The loss after a prune showed in one run of five, and has no test.

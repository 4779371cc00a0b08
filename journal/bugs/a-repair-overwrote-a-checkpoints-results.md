# A repair overwrote the record of a checkpoint that other hosts had whole

**A host whose list of a checkpoint's results was damaged, while its peers were out of reach, recorded a new list with one copy in the same place.
If its disk then died, the cluster was lost, though the peers had the old list.
The new record now carries the old one until it has all its copies.**

**Found by** the model that fixed [the same fault for a cluster that has run since](a-repair-traded-two-copies-for-one.md).

**Cause.** A checkpoint's key is its position. The list also says which results have been sent, so a second save at that position need not give the same bytes, and did not mend the first.

**Fix.** `Checkpoint.replaced`. Its objects are roots of the store, and a replay starts from it if the new ones are not found.
An empty input would have given the new record a key of its own, but would have shown in the cluster's history.

**Cost.** One more field in the journal, present only while such a checkpoint is short of copies.

**Test.** `test_last_copies.py`: `results_with_one_copy`.

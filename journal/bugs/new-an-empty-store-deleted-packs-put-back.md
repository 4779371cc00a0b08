# A store that had started empty deleted the packs that were put back

**An empty store too pins the packs that it finds, until all that the journal names is whole somewhere.**

**How it showed.** Found by a tester of the operator's tools. A lone host started on a new disk, and its packs were put back while it ran, as `doctor` advises.
Any collection before the manifest's pack had arrived deleted the others, and a protected cluster stayed `DataLoss`.

**Cause.** [The pinning](l10-pack-unseen-at-start.md) ended at once for an empty store, which was thought to have nothing to keep.

**Test.** `test_repairs.py: put_back_into_an_empty_store`.

**Cost.** A new host asks the others once about every named object, as one that restarts does.

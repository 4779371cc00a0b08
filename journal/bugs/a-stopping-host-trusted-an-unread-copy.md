# A stopping host whose reads failed trusted a copy that nobody had read

**A checkpoint was damaged on every disk, unnoticed, and its owner's disk failed its reads. Told to stop, the owner exited with the last copy in its memory, and the cluster was `DataLoss`.
Such a host now has another host read its copy first, and stays if none is sound.**

**Found by** a model that checked a record of clients' calls against the promises.

**Cause.** A stop reads the whole store, and asks for verified copies elsewhere only if that fails. But a scrub passes over packs that fail to read, and succeeds. The host then took its peers' word for their copies.

**Fix.** Among several hosts, a scrub that leaves a named object in doubt counts as one that failed (`ScrubBeforeStopping`).

**Cost.** Only on a failing disk: a peer reads each open cluster's checkpoint before the host stops, and the store is read again at each try.

**Test.** `test_last_copies.py: whose_reads_fail`. Its case `spoilt` failed without the fix.

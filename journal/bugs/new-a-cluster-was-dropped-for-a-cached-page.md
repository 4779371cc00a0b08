# A cluster was dropped for a page that the cache had

**On a host whose disk has failed a read, the engine now looks in the environment cache before it takes a page for lost.**

**How it showed.** The audit cut short all of a lone host's packs. RAM still had a protected cluster's own pages, and the cache had its environment's, so nothing needed to be lost.
But the first read of an environment page that had never been in RAM ended the cluster, to be recomputed from a checkpoint that was gone. The repair job would have copied the environment back, had it come first.
At a stop the host's own last save was that reader, since it did not fetch again first, as other repairs do.

**Fix.** The cache is the last source for the engine's reads and saves, after the store and the peers. That needs no write, so it works while the disk refuses them, and it covers environments that the journal no longer names. The stop also fetches again.

**What else was considered.** Copying the whole environment back on a miss needs a disk that takes writes. Holding the cluster until a repair has run would leave the page to be found by the same means, later.

**Cost.** None on a sound disk. On another, a page that is nowhere costs a reading of the cache's tables.

**What remains.** A cluster that misses a page which nothing has is still dropped, since it can be neither run nor saved.

**Test.** `test_repairs.py: outlives_the_loss`. Both cases failed before.

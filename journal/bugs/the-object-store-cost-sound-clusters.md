# Faults of the object store cost sound clusters

**One flipped bit, or five seconds without the store's mount, lost clusters that were whole on three hosts. A forced prune gave up other clusters' pasts.**

A tester of the fleet (a model) found these, in cold clusters that nobody but their author had tried.

| how it showed | cause | fix |
|---|---|---|
| A bit of an old object rotted. Clusters that went cold later were lost. | Their base was listed, and never read. | A host reads an object and its bases before it builds on them, and writes a damaged one again. |
| The folder was unmounted during a batch, and 7 clusters of 40 were lost. | A write made the fleet's folder again in the bare mount point, and read itself back from there. | Only the first write of a fleet makes that folder. |
| With objects away for a while, a forced prune of one child emptied its parent's and its sibling's history. | Every ancestor that was thawed for the prune gave up its inputs. | Only a cluster that is pruned does, or a pruned ancestor whose live descendants all are. |
| A cluster whose pack was lost could never be pruned. | Only a missing index was proof of loss. | A missing pack is too, if the store has the fleet's mark. |

## The tests

`tests/test_cold_damage.py`, whose four cases failed without the fixes, and `Bucket.NothingIsWrittenToABareMountPoint`, which was not run without its fix.
`archive_test.cc` had required UNAVAILABLE for a missing pack, and now requires NOT_FOUND.

## What it costs

A host that sends clusters to the store reads their environment's object from it once in 7.5 minutes, which is about 390 MB for Swarm.
Reading it for every batch would close that window, but a busy host would then read all the time. Damage within the window is like damage just after the cluster went cold, when the store has its only copy anyway.

# A repair that met one write error was never tried again

**What a repair leaves undone stays owed. It is tried again, at least every 16 s, and before a clean stop.
A stop that leaves a running cluster without a checkpoint fails, and says so.
`doctor` and `store_repairs_owed` report it meanwhile.**

## How it showed

A protected cluster was whole in RAM when its checkpoint was damaged. Writes failed for 8 s, and the disk was then sound for 40. `coppice down` succeeded, and the cluster was lost.

## The cause

The keeper noted the damage as repaired before it had tried, and nothing looked at the outcome. A cluster that could not be examined, because etcd was away, counted as whole.

## The fix

`StoreKeeper` keeps the problems of the last attempt, and repeats all but the reading of the whole store until none is left. A cluster that could not be examined is such a problem.

## The test

`tests/test_repairs.py`: `test_a_repair_that_fails_stays_owed`, which ends in a crash, a clean stop, and a stop while writes still fail.

## What it costs

While something is lost for good, its host looks at its clusters' checkpoints every 16 s. A host that is told to stop still stops, even if its RAM has the last copy. There is one more metric.

Found by the review of commit 3105860 that covered the storage path.

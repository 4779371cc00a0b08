# A drain passed over what its disk could not read

**A drain counts the copies of all that the store lists, readable or not, and of every object if the store is in any doubt.
A running cluster whose checkpoint no host has is given a new one.
A standby can stand in for a lost checkpoint.**

## How it showed

A lone host failed to read one pack, and was drained onto a new host, as `doctor` advises. The drain succeeded, and the cluster ran. The next crash of the new host lost it.

## The cause

There were three, and mending any would have saved it. `Evacuate` looked only at objects that were whole here. A survey that found no copy only logged that. A recovery demanded the checkpoint before it looked for a standby.

## The fix

All three are mended: `Replicator::PossiblyHeldBy`, `StoreKeeper::RetryRepair` and `Replayer::RecipeDespiteLoss`.

The new checkpoints are taken by the host that has the lost object in its care, for its own clusters. Descendants on other hosts get theirs at the next `coppice check`.

## The test

`tests/test_draining.py`: `test_a_checkpoint_that_the_disk_fails_to_read_...` and `test_a_standby_stands_in_for_a_lost_checkpoint`.

## What it costs

The drain of a host whose disk fails asks after every object in the fleet. It fails while a part of some cluster's retained past can be read nowhere, unless that loss is accepted. No format changes.

Found by the review of commit 3105860 that covered the storage path.

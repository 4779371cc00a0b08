# A drain succeeded while the only sound copy was on the drained disk

**If a drain leaves one host, that host reads its whole store and fetches again what is damaged. The copies are then counted again.**
One flipped bit had been enough to lose a protected cluster.

## How it showed

Found by the tester of the operator's tools. In a fleet of two, a bit flipped in a pack of h1. `doctor` was content, and `coppice drain h0` said that h0's disk was not needed.
That disk was discarded, and the cluster was `DataLoss`.

## The cause

A count of copies looks only in each store's catalog. A new checkpoint is read back if it is the only copy, but not an old one that a drain made the only copy.

## The fix

`Evacuate` in [drain.cc](../../src/host/api/drain.cc) has the remaining host scrub between two counts. The drained host still has its copies then.
If the damage cannot be mended, the second count finds no copy, and the drain fails as it does for any missing one.
With two or more hosts left nothing is read, since one damaged copy then loses nothing.

## The test

`test_a_drain_that_leaves_one_copy_has_it_read_first` in [test_draining.py](../../tests/test_draining.py). Both cases ended in `DataLoss` without the fix.

## What it costs

Such a drain takes as long as reading the remaining store once more. `KeepRequest` has a new field, which a remaining host of an earlier release ignores: run `coppice check` before discarding the disk.

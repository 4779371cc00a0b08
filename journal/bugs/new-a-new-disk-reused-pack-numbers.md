# On a replaced disk, new packs took the names of those in the backup

**A host that has no file `pack-numbers` starts numbering its packs at a random number between 2^27 and 900 million.**

## How it showed

Found by the tester of the operator's tools. A lone host lost its whole folder, and was started on an empty disk. Its packs were then put back from a backup, as
[operations.md](../../docs/operations.md) describes. `cp -n` skipped them all, so the cluster stayed `DataLoss`. Plain `cp` could overwrite what had been saved since.

## The cause

[The fix of L10](l10-pack-unseen-at-start.md) keeps used numbers in a file, which was lost with the disk. Numbering began at 1 again.

## The fix

In `PackList`'s constructor ([pack_list.cc](../../src/store/pack_list.cc)). Two disks that have each used 10,000 numbers overlap with a chance of one in 38,000.

## The test

`test_packs_can_be_put_back_from_a_backup_after_work_on_a_new_disk` in [test_repairs.py](../../tests/test_repairs.py), which fails without the fix.

## What it costs

Nothing in speed or format. A host may have only three of the four billion numbers left to use.

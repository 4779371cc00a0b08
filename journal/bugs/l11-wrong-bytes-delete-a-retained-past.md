# Wrong bytes for a few seconds had a lone host delete a retained past

**Wrong bytes are damage only if reads agree on them, and damage is written off only when all that the journal names is whole somewhere.
A lost checkpoint of the past is recomputed from the one before, or else reported.
A host that keeps the only copy reads back what is new in a checkpoint before it records it.
Bytes that are wrong at fixed offsets of a file for a while still bring `DataLoss` meanwhile. That part is open.**

## How it showed

A disk misread one pack for a few seconds. `check` found no problem, the host deleted four other packs, and a moment that `history` listed could no longer be forked.
A lone host could also record a checkpoint over damage that nothing had met, and then drop the inputs that could have recomputed it.
And while the disk spoiled every read, clients were told `DataLoss`, and to prune.

## The cause

A lone host wrote off any lost object that no cluster's present needed, and ran no survey that would have reported it. A save takes the catalog's word for the blobs that the store has.
Three wrong reads of the same extent were taken for damage, and were not even compared with each other.

## The fix

The exception for lone hosts is gone. `StoreKeeper::MendHistory` replays up to a lost checkpoint, which gives the same blobs. `Store::Verify` reads the blobs in which a new checkpoint differs from the
nearest earlier one, since those are what the inputs between them could recompute.

`PackReader::Confirm` reads wrong bytes once more, past the cache and in other pieces. If they differ, the fault is on the way from the file, and the read is UNAVAILABLE, as after an I/O error.

A disk that gives the same wrong bytes however it is read still brings `DataLoss` while it does so. No fix is possible there: the host sees exactly what it would see of a damaged file,
and for that `DataLoss` is the true answer. The two differ only in what the disk does later, so any rule gives both the same answer, and to wait would only move the limit:
a fault may outlast any wait, and with no limit a real loss would be a hang. Nothing is deleted, the cluster comes back with the disk, and the error now says to test the disk and run `check` before pruning.
The tester of results showed this with a bit that was wrong at fixed offsets. `Confirm` helps only where a fault depends on how the read is divided, as the tests' "wrong bytes" does.
`test_a_disk_that_spoils_the_same_offsets_...` is expected to fail.

## The test

`tests/test_repairs.py`: `test_wrong_bytes_for_a_while_...` and `test_a_lone_host_records_no_checkpoint_over_damage_...`. `test_a_disk_that_keeps_giving_...` got `DataLoss` without `Confirm`.
The fault `garbled` spoils every byte, so that `test_misreads_that_look_like_damage_...` and the first test still reach the handling of damage. `failure_test.cc`: `VerifyingFindsDamage...`.

## What it costs

On a lone host, each checkpoint is followed by a read and a hash of what is new in it. We did not time that. A past that cannot be recomputed is now a problem for `check`, and keeps its pins,
until it is pruned or is no longer retained. Each damaged blob is read once more. A medium that decays, and gives other bytes each time, leaves a lone host's clusters `Unavailable`. No format changes.

# A drain succeeded though its host, killed halfway, had the only copy

**The journal tells a drain that has begun from one that has finished, and only a count of copies finishes one.
Until then the host's disk counts as one that may come back: it cannot be removed, and nothing is `DataLoss` for want of it.
`drain --accept-loss` gives up what is on a disk that is gone for good.**

## How it showed

A fleet of one gained a host, and the first was killed while its drain was copying. The client's retry succeeded, the cluster was `DataLoss`, and the host could be removed,
though its disk was sound.

## The cause

One mark meant both "give it nothing new" and "its disk is not needed", and was set first. The drain of a host that was down only waited for its clusters to be adopted.

## The fix

`tree/drained/NAME` is `unfinished` until `Replicator::Evacuate` has found every object that the host may hold on enough other hosts. For a host that is down, that is every
object. The count is repeated if any host came, went or was drained meanwhile, so two drains cannot count on each other's disks. `Storage::Find`, removal and `doctor` go by
the finished state.

Hosts that are lost together are drained one by one. So the drain of one that is down asks for as many copies as the living hosts can hold, and at least one.

An earlier release writes an empty mark when it begins a drain, and nothing when it ends one. So only the value `finished` counts, which follows a count by this build.
The first usable host makes that count for every empty mark whose host has no clusters, and `hosts remove` makes it on the spot. A drain that a live host of an earlier
release reports as done is counted again too.

## The test

`tests/test_draining.py`: `test_a_host_that_is_down_with_the_only_copy_...` and `test_the_loss_of_the_only_copy_can_be_accepted`. The three `..._an_earlier_release_...` cases write an empty mark. Before the value `finished`, the one of removal failed.
`disuse_test.cc`: `AHostIsRemovedOnlyOnceItsLatestDrainHasFinished`.

## What it costs

The drain of a host that is down now takes as long as the repair. It fails while any object has no copy, even one that this host never had, until that cluster is pruned or the loss is accepted.

The key has a value now. Earlier releases ignore it: a drain or a removal that is sent to one of their hosts behaves as before. After an upgrade, a host that was drained is *draining*
until the count is made. While that count fails, it is repeated every 2 s. The API gains `DrainRequest.accept_loss` and `Host.drain_unfinished`.

Found by the review of commit 3105860 that covered the storage path.

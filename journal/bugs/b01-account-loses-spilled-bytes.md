# A hog's account lost spilled bytes

**A branch is not evicted while a child of its own account has another reference.**
`AHogIsSpilledAndItsNeighbourIsNot` had failed 2 of 24 runs, four at once on three cores. Unchanged, it now passed 40 of 40 that way.
A guest that held over 840 MiB had been charged for 597 to 750, and was charged for 894 after the first form of the fix.

## How it showed

On a busy machine a cluster's `spilled_bytes` fell for good, in steps of up to 4 MiB. No page was lost, but stalls, admission and
rebalancing go by that figure, and `budget_test` failed by chance.

## The cause

An evicted branch has no nodes below it, so it takes over its children's counts of spilled pages, once. That is right only if the branch is
their last holder. There were two ways for it not to be:

- An older copy of the branch was evicted, took the counts of children that the live copy shares, and was freed.
- A branch was evicted while a child was in RAM and held by a save or an older copy. The child was evicted later, and freed with its count.

## The fix

`KeepsBranchInRam` in `pager_evict.cc` holds a branch back while a child of its own account has another reference, in RAM or not. So a count passes only to a child's last holder.

That was the first form of the fix too. It was then narrowed, since [a paused cluster kept 4 MiB of branches](new-branches-stayed-in-memory.md): a branch waited only for children in RAM,
and an older copy left the counts of shared children to the newer. A developer found, by reading, that this still lost counts: if the newer copy was freed first, or if a memory and a disk shared the pages.

The same tests found pages that could never be evicted. A merge that brought an evicted branch back from its twin kept the mark which says that all below it is known to be stored. It now clears that.

## The tests

In `store_test`, `ChargingTest.SpilledPagesStayCounted...`, `TwoHoldersTest` and `PagesThatAreWrittenAgainAfterTheirBranchWasEvictedCanBeEvicted`.
With no fix the first two lost 1.1 and 3.8 of 8 MiB.

## What it costs

RAM. A branch stays, with its children's nodes, for as long as something else holds one of its account's pages. That is up to about 1.5% of the bytes that are so shared, as between a memory and a disk.

Found by the review of commit 3105860 that covered what the documents already admitted.

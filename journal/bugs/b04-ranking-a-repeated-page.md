# A fork to another host took the engine over its budget

**`Pager::Hottest` visits each node once, so its memory follows the nodes in RAM and not the places that they fill.**
Guests that filled 14 GiB of disk with one buffer had taken the engine to between 107 and 144% of its budget.
A tree of 2^40 places and nine nodes is now ranked at once.

## How it showed

The engine's peak memory passed its budget during forks to another host, in about half of the runs.

## The cause

To list a cut's hot pages, `Hottest` walked the merged trees as if they shared nothing, and kept 16 bytes for each place of a hot page before it removed
duplicates. That was up to 0.55 GB for each call, outside any allowance, on up to four threads.

## The fix

It remembers the age of each node that has more than one reference.

## The test

`Sharing.APageThatIsInManyPlacesIsRankedOnce`, in `store_test`, which does not end without the fix.

## What it costs

An entry in a table for each shared node that is hot and in RAM, while the list is made: about 1% of those pages' size, by arithmetic.

Found by the review of commit 3105860 that covered the engine.

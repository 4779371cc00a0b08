# Moves and drains said `DataLoss` of a cluster that had lost nothing

**A standby that meets a lost page has its cluster replayed, as a checkpoint does.
The move is `Unavailable` meanwhile, and the client's retry succeeds.
`digest` does the same.**

## How it showed

A host restarted, and recovered a cluster from a standby on another host, fetching pages as they were used. That host went away. Every move and drain of the cluster then failed with `DataLoss`, whose advice is to prune.

## The cause

`Standbys::Send` passed on the error of a page that the journal could recompute, and nothing asked it to.

## The fix

`DataLoss` from the cut ends the resident, which is then recovered. If it is the receiver that finds a blob on no host, the sender saves the cut itself, which finds out whether a page is lost.

## The test

`tests/test_draining.py`: `test_a_cluster_whose_pages_went_with_its_standbys_host_is_replayed_and_moved`.

A host of 2e434e9 keeps its own behaviour: its drain fails with "lost part of a checkpoint", and says to try again.
So the rolling upgrade's trial repeats the drain of such a host after that one error, and no other drain.

## What it costs

Such a move waits for a replay. A standby that fails for a missing blob costs a checkpoint. No format changes.

Found by the review of commit 3105860 that covered the storage path, and the one that covered the fleet.

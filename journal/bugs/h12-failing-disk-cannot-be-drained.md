# A host whose disk was full or failing could not be drained

**If no standby can be sent, the other host rebuilds the cluster from its checkpoint and inputs, while it still runs.
The cluster is handed over only once that has worked.
Any refusal of a drain takes its mark back.**

## How it showed

With no room on its disk a drain was refused as `DiskFull`, and left the host drained. With read errors it was `Unavailable` for as long as they lasted. Three other hosts were sound and empty.

## The cause

A move began with a standby, whose top passes through the sender's store, and failed if that did.

## The fix

`Mover::Prepare` goes on with `FollowRequest.from_journal`. Handing over at once would have been simpler, but the RAM of a host with a failing disk may have the last copy.

## The test

`tests/test_draining.py`: `test_a_host_whose_disk_fails_can_be_drained`, for both faults.

## What it costs

Such a move takes as long as a replay from the last checkpoint. `peer.FollowRequest` gains a field. A move to a host of an earlier release fails as before.

Found by the review of commit 3105860 that covered the promises, under faults.

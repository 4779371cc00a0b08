# Any change to a cluster's record had a failed call run again

**The router runs a failed call again only if its clusters have changed owners or been pruned, or it was refused as paused and they have been resumed.
A pause ends every unfinished advance by a recorded mark, so no retry can run the cluster on.
A fork's `wait` counts from when its client first sent it.**

## How it showed
`pause()` succeeded during an advance, and the paused clock then moved 25,000 s in 3 s, if a label or a renewal had changed the record meanwhile.
`fork(wait=3)` of a parent under a `Lease` had not ended after 60 s.

## The cause
`Router::Follow` took any error for the fault of a stale mirror if the cluster's revision had changed, and ran the handler again.
An advance runs even in a paused cluster, and nothing recorded that the pause had ended it. A fork began its whole `wait` again.

## The fix
The router compares owners and epochs. The mark of an advance keeps the instant at which it ends, and once a pause is recorded its owner
gives each advance that has not got there a cancellation mark, whether or not a call is waiting. That is durable before the pause is answered,
so it also holds for a retry after a broken connection, a move or a crash. Hosts, the Python client and the command line take the time
already spent out of `wait_us` whenever they send a fork on or again.

## The test
In `tests/test_waiting_calls.py`, the two tests `test_a_pause_ends_an_advance_...` and `test_a_wait_runs_out_though_the_parent_is_renewed_and_moved`.

## What it costs
- An advance that a pause has ended gives `Paused` to every retry, even after `resume`. To go on takes a new request id. Its cluster's history has one more input.
- An advance stands still while a pause is undecided: for up to 6 s if the host that was to record it dies. A pause that ends an advance takes one more write.
- Formats: `Cancellation.paused` and `RequestRecord.advance_until_ns`. `PauseRequest.paused` now tells `SettlePause` that the pause was recorded. An earlier release reports the first as a cancellation. A pause ends an advance that such a release checkpointed only if a call is waiting for it.

## A bug that the fix caused
A host that stops cleanly halts its clusters with the engine's pause. An advance took that for a user's pause, and recorded the mark: after `coppice down` and `up` it raised `Paused` for good,
in a cluster that was not paused, at an instant that differed between siblings. It is now `Unavailable` while its host is stopping, and the retry goes on, as it did before.
The test is `test_an_advance_goes_on_after_its_host_has_stopped_cleanly`.

## A second bug that the fix caused
Owners ended advances when they prepared a pause, and the journal could still refuse it afterwards: for labels over the limit, or because another client had pruned a member meanwhile.
Checking first only narrowed that. Now preparing a pause only stops the cluster. The advance waits for the decision, and goes on if the pause is refused.
The marks are given when the recorded pause is settled, or by the advance itself if it finds the cluster newly paused and nobody has settled it.
The tests are the two `test_an_advance_goes_on_after_a_pause_that_...`, and `test_a_late_copy_of_a_pause_ends_no_later_advance`.

Found by the review of commit 3105860 that covered the fleet.

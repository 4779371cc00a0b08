# `check` reported damage in a sound pool

**A recount now waits for every queue that any request has used, not for a list that was written by hand.**
The list lacked two queues, so a recount could run beside a background digest or a fork to another host.
It then reported wrong reference counts, and could read nodes that a merge was freeing.

## How it showed

`coppice check` exited with 1 and said `a node of level 3 counts 2 references, but has 1`. Ten seconds later it found nothing.

## The cause

`Engine::Recount` needs the pool to itself. It drained seven work queues, but not `digests_` or `urgent_shares_`, whose jobs hold references and merge pages.

## The fix

`Engine::Later`, the one way in which a request becomes a job, notes the queue, and `Recount` drains all that were noted.

## The test

`Engine.ARecountWaitsForEveryJobThatWalksACut`. Without the fix it is a race, which it lost in 8 runs of 10. With the fix it is certain.

## What it costs

A `check` also waits for background digests that have been asked for, and the engine reads no request meanwhile.

Found by the review of commit 3105860 that covered the engine, and the one that covered sanitizers and flaky tests.

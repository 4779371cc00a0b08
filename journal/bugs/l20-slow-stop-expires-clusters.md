# A slow, clean stop let times to live run out

**A host moves the journal's clock only while it serves. If the host whose job that is does not, another takes over after 6 s.**
On 3105860 a `coppice down` that took longer than a lease's `ttl` pruned the clusters of a trainer that was alive.
While one host of several stops, times to live may run out up to 6 s later.

## How it showed

With a store whose syncs took 20 s and a `ttl` of 10 s, the trainer's cluster was gone after `down` and `up`.

## The cause

A host that is told to stop refuses every call, renewals included, and then writes its checkpoints. Its ticker went on meanwhile. It also
ran from the moment that the journal was opened, before the host served.

## The fix

`JournalOptions::is_serving` holds from when the host takes calls until it is told to stop, and the ticker runs only then. A host that
is stopping keeps its lease, and so the job, so each other host watches for a clock that is due and stands still (`Ticker::IsNeglected`).

## The tests

`test_starts_and_stops.py::test_times_to_live_stand_still_while_the_last_host_stops` fails on 3105860.
`journal_test: TimesToLiveRunOnlyWhileSomeHostServes` also covers the taking over.

## What it costs

The delay above. No format changes.

Found by the review of commit 3105860 that covered the API and the clients.

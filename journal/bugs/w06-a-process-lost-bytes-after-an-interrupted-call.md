# A `Process` lost output and input after an interrupted call

**Output that has been received stays in the `Process` until a caller is given it.
A write that raised is resumed by repeating it, and other data is refused until then.
A write after the input is closed, and output that the host has skipped, are errors.**

## How it showed

A second `wait()`, after a timeout or an outage, had only the later output. Leaving `lines()` early dropped the rest of a piece. After an interrupted `write`, the next one returned and never arrived.

## The cause

`wait` and `lines` kept what they had received in local variables, while the offsets moved on. An interrupted write left the client's offset behind the host's, which skips bytes that the task has had.

## The fix

`Process` has the buffers, and remembers an unfinished write. Finishing that write at the next call was the other choice. It would double the data of a caller who retries, and could block `wait` for ever.

## The tests

The first four of `tests/test_whole_streams.py`.

## What it costs

One more copy of the output in memory. A write that used to be dropped now raises `InvalidRequest`.

## A write to a twin

Only the `Process` that had closed the input refused a write. Its `twin` in a later fork did not know, and the host dropped the data and reported success.
The host now refuses bytes past the end of a closed input, while the task runs. `test_a_twin_takes_no_input_if_that_was_closed_before_the_cut` shows it.

Found by the review of commit 3105860 that covered the API and the clients.

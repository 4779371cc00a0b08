# `read` of a named pipe gave no bytes if its writer had yet to open it

**The guest agent first waits until `poll` reports data, or a writer that has come and gone.**

## How it showed
Found by a tester of the clients. An empty dump passed for the whole, and its writer then blocked for ever.

## The cause
A non-blocking read of a pipe with no writer gives 0, as at its end.

## The test
`test_a_read_of_a_pipe_waits_for_its_writer` in `tests/test_whole_streams.py`.

## What it costs
A `read` of a pipe that nobody writes now lasts until its `timeout` or deadline, as `cat` would. Clusters with an earlier agent keep the bug.

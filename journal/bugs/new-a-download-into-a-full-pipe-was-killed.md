# Python's `download` was killed if its pipe's reader stalled for 30 s

**While the pipe is full, the client sends its task an empty input every 8 s, as `coppice cp` does.**

## How it showed
Found by a tester of the clients. The call raised `Cancelled`, and the reader had 256 KiB of 4 MiB.

## The cause
The client made no call while it waited for the reader, so the host took it for dead.

## The test
`test_a_download_into_a_full_pipe_shows_that_its_client_lives` in `tests/test_whole_streams.py`.

## What it costs
Those calls.

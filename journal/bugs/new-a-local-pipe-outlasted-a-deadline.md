# A deadline never came while one of the client's own pipes was stalled

**`coppice exec` and `cp`, and Python's `upload` and `download`, now wait for a local pipe only until their deadline.**
`coppice exec --deadline 2 C m0 -- yes`, into a pipe that nobody read, had never ended. In asyncio, such a transfer had stopped the whole loop.

## How it showed
Found by the tester of the clients.

## The cause and the fix
They blocked in `open`, `read` or `write`. They now poll: see `WriteInTime` in [remote_task.cc](../../src/cli/remote_task.cc), and [pipes.py](../../python/coppice/aio/pipes.py).
The tester of the fixes found that the error's own message then blocked, after `2>&1`. It is left out if stderr has no room for a second.
The result of a command that has already ended is still printed for as long as that takes.

## The tests
In `tests/test_deadlines.py`: `test_a_command_ends_at_its_deadline_while_nobody_reads_its_output` and `test_a_transfer_ends_at_its_deadline_on_a_local_pipe`.

## What it costs
The command line writes a stream to a pipe or a terminal 4 KiB at a time.

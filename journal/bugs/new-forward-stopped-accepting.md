# Python's `forward` stopped accepting after one failure

**It now tries again after 50 ms, until its block ends.**
After a moment in which the process had no descriptor to spare, every later connection had hung.

## How it showed
Found by the tester of the clients. `coppice forward` went on.

## The cause
Any error of `accept` was taken for the end of the block.

## The test
`test_a_forward_goes_on_after_a_failed_accept` in `tests/test_connections.py`.

## What it costs
Nothing.

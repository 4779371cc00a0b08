# One large output lost a host's other results at an `exec`'s deadline

**Output that a reply has no room for is fetched within the deadline's grace. If that fails too, only that machine's result has the error.**

## How it showed
Found by a tester of the clients. Of 240 machines, one looped and one printed 1 MiB. The exception's `results` was empty on one host. On two, 119 machines that had exited with 0 were said not to have finished.

## The cause
The reply comes at the deadline. The client then fetched the large output under that same deadline, failed at once, and dropped the whole reply.

## The fix
`_collect` in [tasks.py](../../python/coppice/aio/tasks.py), and `FetchLargeOutputs` for the command line.

## The test
`test_a_large_output_costs_no_result_at_the_deadline` in `tests/test_whole_streams.py`. None runs the command line's half, which takes a cluster of over 12 machines.

## What it costs
Nothing. A call still ends at most 2 s late.

# A forward could pass its client's reset on as an orderly end

**If a write to the client was told of its reset, the end that a read then finds is no longer passed on.**
A server that was sending when its client aborted could take half a request for the whole. With `coppice forward` the connection also stayed open in the machine.

## How it showed
The tester of the clients saw it once in eight tries, and a developer reproduced it.

## The causes
Linux reports a socket's error once, and each direction has its own thread. And Abseil maps `ECONNRESET` to `Unavailable`,
which the command line took for an outage of the fleet, so it did not end the task.

## The tests
The last two in `tests/test_connections.py`.

## What it costs
Nothing.

# A server's reset passed for an orderly end if input was pending

**The agent now remembers a reset that a write was told of, and fails the connection with it once the answer so far has been passed on.**
A server read 10 bytes of a request of 12 MiB, wrote `half`, and aborted. `exchange` had returned `half` with exit code 0, and a forward's client had read it and a clean end.

## How it showed
Found by the tester of the clients. With a request of 100 bytes the reset was reported.

## The cause
Linux reports a socket's error once. The agent ignored a failed write, since a server that stops reading may still have answered, and its next read then gave 0.

## The fix
`Connection::error_for_reader_`. `EPIPE` is still passed over: it means that the server had ended its answer in good order.

## The test
`test_a_servers_reset_is_reported_though_input_is_pending` in `tests/test_connections.py`.

## What it costs
The agent has changed, so each environment is built and booted once more. A cluster keeps the agent that it was created with, and so an older one keeps the bug.

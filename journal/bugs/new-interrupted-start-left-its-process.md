# An interrupted `Machine.start` left its process running, with no handle

**`start` now cancels its request if it is interrupted, as `exec` and the transfers do.**
Of 100 starts that were cancelled within 20 ms, 28 had run on for ever.

## How it showed
Found by the tester of the clients, by cancelling asyncio tasks.

## The cause and the fix
The call was outside `Connection.cancelling`. It is now inside.

## The test
`test_ctrl_c_kills_a_process_whose_handle_was_never_returned` in `tests/test_interruptions.py`.

## What it costs
One more call after an interruption.

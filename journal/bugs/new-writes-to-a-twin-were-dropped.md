# A write to a `Process.twin` could be dropped, with no error

**A twin asks its host how much input it has had before it first writes or closes, and all handles on a process in one cluster share that count.**
Writing `first\n` and `second\n` through two twins in one fork had given the process `first\n\n`.

## How it showed
Found by the tester of the clients. The same happened in a fork of a fork. And once the original had been written to, a twin's `wait` raised "leaves a gap".

## The cause
A twin took the original's offset. Input goes by offset so that a retry doubles nothing, and the host took the difference for a retry.

## The fix
`SendReply.stdin_bytes`, and `_Stdin` in [process.py](../../python/coppice/aio/process.py). A twin need no longer be got before the original is written to.

## The test
`test_no_input_is_lost_however_a_twin_was_got` in `tests/test_whole_streams.py`.

## What it costs
One field of the API, and one more call for each twin, which is no input. Through a host of an earlier release, a twin still begins at the original's offset.

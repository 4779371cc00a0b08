# Stepped siblings parted if a read of a process was repeated

**Every wait for a stream's output tells the engine a count of bytes, as a transfer's did, so one that comes late runs nothing.
Found by a tester of the core.**

**How it showed.** One sibling's `Process.read` was cancelled and made again, or retried after a reset connection. It got the same output as the other, but had run on by up to 1.6 ms,
so its next command printed something else. Five pairs of five parted within 500 repeats.

**Cause.** The engine was told to run until the task's next output. If the output that the daemon wanted was already on its way, the cluster ran on until the daemon withdrew the wait.

**Fix.** `Receive` in `streams.cc` asks for one byte more than the client has. The engine drops a wait whose count has been reached.

**Test.** `test_whole_streams.py: however_often_a_read_is_repeated`, which failed before.

**Cost.** None.

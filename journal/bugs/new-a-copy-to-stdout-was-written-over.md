# A copy to a redirected stdout was written over

**A name such as `/dev/stdout` that stands for one of the client's own open files is written through that descriptor. Found by a tester of the clients.**

## How it showed
`{ echo head; coppice cp C:m0:/f /dev/stdout; echo tail; } >out` exited with 0, and left only "head" and "tail". Python's `download` did the same.

## The cause
Opening `/dev/stdout` makes a new open file with its own offset. The shell's offset did not move, so its next write went over the copy.

## The fix
Both clients duplicate the descriptor if it names a regular file. Captures are written by the same code.
A tester of the fix found that this moved the offset of a caller's own temporary file, given as `/dev/fd/N`, so that it then read nothing.
So it applies only to stdout, stderr and descriptors that cannot be read.

## The test
`test_what_is_saved_to_a_redirected_stdout_is_not_written_over` in `tests/test_local_files.py` and the test after it, for both clients.

## What it costs
Nothing.

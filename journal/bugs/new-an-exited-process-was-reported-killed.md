# A process that had exited was reported as killed, and lost the end of its output

**If a command ends while its output has no credit, the agent tells the result and the rest of the output at once. The host's task log uses them if a timeout or a kill comes before the reader.**

## How it showed
A `Process` exited with 512 to 576 KiB unread. After its `timeout`, or `kill()`, it had code 137 and only 512 KiB. Found by a tester of the clients.

## The cause
The agent told of an exit only after all the output, which waited in the pipe for room. The host's end of the channel meanwhile aborted the command.

## The fix
The frame `kEarlyExit`, the output `EarlyExit`, and `TaskLog::UseEarlyExit`.

To let the command run to its end would change what a guest sees, and so need a new machine version. So the channel's state is left alone: it still aborts the command, and only the
result differs. The frame has the id 0, which earlier builds ignore, so they compute the same cluster and give the old answer.

## The tests
`test_guest_corners.py: has_exited`. The cases with a timeout, a kill and a fork fail without the fix.

## What it costs
A new frame, a new output and a new field of a task's record. The tail, usually under 64 KiB, crosses the agent's port twice.
It needs a new agent and an upgraded host. A tail of over 255 KiB, which takes an enlarged pipe, [was mended later](new-open-corners-of-processes-and-files.md).

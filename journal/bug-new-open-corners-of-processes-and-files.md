# Wrong answers about a guest's processes, sockets and files

**Open. No fix was built for any of them. Each has a test in `tests/test_open_client_bugs.py` that is expected to fail.**

A tester of the clients found them in plain use.

| what is wrong | cause | what a fix needs |
|---|---|---|
| A process that has exited is reported as timed out or killed, if 512 to 576 KiB of its output is unread. | The agent tells of the exit after all the output, which waits for room. The host's end of the channel meanwhile aborts the command. | An earlier message of the exit, and so a new machine version. A larger window would only move the range. |
| A forward to a Unix socket ends in order where it should be reset. | Linux ignores `SO_LINGER` there, and resets such a socket's peer only if it is closed with data unread. | We know of no way. |
| After `export` into the current folder, that folder seems empty. The files are there under its name. | The draft is renamed over the empty folder. | To move the files in, with `cluster.state` last. |

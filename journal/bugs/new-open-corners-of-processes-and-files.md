# Wrong answers about a guest's processes, sockets and files

**Open. Each has a test in `tests/test_open_client_bugs.py` that is expected to fail.**

A tester of the clients found them in plain use.

| what is wrong | cause | what a fix needs |
|---|---|---|
| A process that has enlarged its pipe and exited is reported as timed out or killed, if over 767 KiB of its output is unread. | [The message of an early exit](new-an-exited-process-was-reported-killed.md) is one frame. | Several frames, and a host that holds a mebibyte more for each stream. |
| A forward to a Unix socket ends in order where it should be reset, if its server has not accepted it yet. | [The reset](new-a-unix-socket-was-never-reset.md) needs the server's end, which no process has yet. | To keep the socket open and search again until it is accepted, which may be never. |

# An enlarged pipe hid an exit, and a Unix socket hid a reset

**An early exit now takes as many frames as 2 MiB needs. A Unix socket that is given up stays open until its peer can be reset.**

A tester of the clients found both in plain use.

**The pipe.** [The message of an early exit](new-an-exited-process-was-reported-killed.md) was one frame, so a process that exited with over 767 KiB unread was reported as killed.
The agent now sends parts, and the task log joins them. 2 MiB is two pipes at Linux's usual limit. Root can make them larger, and the host must bound what it holds.
So beyond that, a timeout or a kill gives `OutputLimit`, which says how the process had exited. The channel's state is untouched, so there is no new machine version.

**The socket.** [The reset](new-a-unix-socket-was-never-reset.md) needs the server's end, which no process has before it is accepted. The agent now searches again, after a quarter of the time that it has
waited so far. A server that never accepts thus costs about 60 searches in its first day. A server that has shut down its sending side cannot be reset by any means.
The choice is between an orderly end, which says that half a request is all of it, and silence, as from a client that has vanished. It gets silence, until it closes.

**Tests.** `test_guest_corners.py: enlarged_pipes, too_much_unread, before_it_is_accepted, cannot_be_reset`.

# A forward to a Unix socket was never reset at the guest's end

**Before it closes such a socket, the agent borrows the server's end and sends itself a byte. Linux then reports `ECONNRESET` to the server.**

**How it showed.** A forward stopped in the middle of a request, and the server read an orderly end. Found by a tester of the clients.

**Cause.** Linux ignores `SO_LINGER` on a Unix socket, and resets its peer only if it is closed with data unread.

**Fix.** [unix_reset.cc](../../guest/agent/unix_reset.cc) gives the socket a name, and finds its peer among the processes' files with `pidfd_getfd`.
`sock_diag` would be quicker, but is a module, and the agent must not depend on the disk. A connection that has not been accepted yet, or whose server can no longer send, [was mended later](new-open-corners-of-processes-and-files.md).

**Test.** `test_guest_corners.py: unix_socket`. It fails without the fix.

**Cost.** A search reads the guest's `/proc/*/fd`, at 28 µs a socket, and the agent answers nothing else meanwhile. A cluster keeps the agent that it was created with.

At first each reset had its own search, and a tester of the fixes froze an agent for 12 s with a fork of 200 connections.
Now one search serves all that wait, and searches take at most a fifth of the time, so a reset can come late. `many_unix_sockets` tests that.

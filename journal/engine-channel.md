# The channel between daemon and engine

Guests run in a child process that can open nothing. That puts a process boundary on the path of every
fork, command and page fault, and we wanted to know how plain it could be.

**Requests** are protobuf messages on a Unix socket. We planned to move to a ring in shared memory if that
showed up in a fork's time. It does not: a whole 48-way fork of an idle parent, from the daemon's call to the
reply, took 0.19 ms at the median and 0.42 ms at most (60 forks of bare-metal guests), of which 0.09 ms was the
cut. So we never built the ring. What mattered was the number of trips and wakeups:

- Cutting, reserving and making the siblings is one request. They start paused, so the commit after the
  journal's transaction is an ordinary resume, and giving up is an ordinary drop.
- The daemon chooses all ids, and inputs for any number of clusters go in one request.
- A sender writes straight to the socket, and a thread takes over only what would have blocked.
- A sibling holds only a reference to its cut until it first runs, and is then built by the thread that runs it.

Replies and events share one ordered stream. That is what lets the daemon journal before it answers: an
input's stamp always arrives before any output, cut or clock reading that depends on it.

**Pages** go on 16 other sockets, one call at a time on each, with a thread in the daemon for each. Had they
shared the first, a fork's reply could wait behind 4 MiB of checkpoint, and a fault behind an `fsync`. Twelve
are for reads alone. A guest's thread that waits for a page lends its slot meanwhile; a test holds one
cluster's fetch for as long as it likes on an engine with a single slot, and requires another cluster to answer.

The price of sockets is copies: a batch of pages exists several times over while it crosses. We noticed it
not as time but as memory, in [the budget](budget.md). Shared memory would remove that, but the daemon would
then be hashing bytes that a compromised engine could still change.

**Confinement** is an allow-list for seccomp. Two things did not go as first planned. The kernel's
parent-death signal follows the *thread* that made the child, so the thread that reads the socket, which lives
as long as the engine should, is the one that starts it. And a confined ThreadSanitizer can report a race but
not name its functions, so its addresses must go through `addr2line`.

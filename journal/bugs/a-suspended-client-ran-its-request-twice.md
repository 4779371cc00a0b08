# A client that stood still for twenty minutes ran its request twice

**Every attempt carries a revision from before the first was sent. Whatever forgets requests keeps a revision by which it had recorded them all,
and refuses an unknown request from before that as `ResultLost`. It costs one number in each checkpoint, and one small call after 10 s of silence.**

**How it showed.** A process was suspended during `exec`. Its host dropped the connection, then the result, then the id. On resuming, the client
repeated the request, which ran again and returned 0. Advances, faults, signals, forks, creates, updates and prunes had the same hole, and so had a
[group's member that no reminder reached](w03-a-finished-member-forgets-its-request.md).

**Options.** Only the last was built.

| | |
|---|---|
| The client stops repeating after ten minutes by its clock | It can be suspended between the look and the send, and a request can wait in a frozen host's socket. |
| Never forget: 8 bytes for each request | Exact, but every checkpoint of a long-lived cluster grows without bound, and so does etcd. |
| Keep the highest client's revision among those forgotten | Needs a new field in each input, and one client that sends a huge number shuts all others out. |
| Keep the highest revision at which one was journaled | Chosen. The host dates requests itself, every 30 s, after a sync. The tree has each record's revision already. |

**What the simple form got wrong.** It refuses any old request, including those that never ran. Four ordinary cases would have met that.

- An idle client's latest revision is old. It now fetches one if its own is over 10 s old, or if it has none.
  At first that age counted from when the reply was read. The tester of this fix left one waiting in a suspended client's socket, and the next request was refused. It now counts from the call's start.
- A fork can wait for an hour, and then lose its host. The host now ends such a call every 150 s with a revision by which the fork had not been made. Its place in the queue is held for a second meanwhile.
- A create can boot, and a pause can wait for a recovery, for longer than records are kept. They are checked when they begin. The tree keeps a revision for each kind of request, so other clients' forks and renewals do not age a create.
- A cluster that had been paused since would have answered `Paused`, which says that nothing happened. A request that may have been forgotten now counts as begun.

**Limits.** A new connection that reuses a chosen id after ten minutes makes a new request. A create whose host fails over ten minutes into a boot is refused if another create has been pruned and forgotten since it began.

**Tests.** `test_late_repeats.py`, whose cases `stood_still` and `suspended_command_line` fail on 207145a. The others guard against needless refusals.

# A command that was reported as killed ran on

**Each command is born in a cgroup of its own, and a timeout or a cancellation kills that cgroup and its members' descendants.
Empty cgroups are reused, so `true` costs 1.14 million instructions in place of 1.10, and writes 268 pages in place of 246.**

**How it showed.** `timeout 300 sh -c ...` and `su` make a process group or a session. The agent killed only the first group. So a model was told that
its command was killed, and the work then changed the cluster that was to be judged.

| option | why not, or why |
|---|---|
| Walk the descendants at the kill. | Free until then, but it misses an orphan, as in `(setsid x &)`. Kept for processes that systemd has moved to another cgroup. |
| Make the first process a subreaper. | It finds orphans, but a program that waits for all its children would hang on a daemon. Not built. |
| Mark processes with an unused rlimit. | `su` resets limits. Not built. |
| Move the child into a cgroup. | A move takes a lock that may wait for RCU, at every command. Not built. |
| `clone3` into a cgroup that is reused. | Chosen. glibc has no wrapper, so it takes a line of assembly for each architecture. |

The host keeps the timeouts, so it can report a kill while the agent's `kDone` is on its way. An output limit does that every time for a short command.
The agent therefore remembers a cgroup for as long as it has processes, and honours a cancellation of a request that is done.

**Cost.** The figures above are the means of four runs of `true` by `run-guest`, after `sleep 3`. A command that leaves a process behind makes the next one create a cgroup: 1.24 million.
Through the API, 200 of `true` took 256 guest ms in place of 253.

**Limits.** What a daemon runs on a command's behalf, as for `docker run` or `systemctl start`, is the daemon's. The kernel records no link between the two, and only the daemon knows which of its processes served which request.
Nor would it be right to end them: `systemctl start nginx; sleep 1000` must leave nginx running at its timeout. Signals other than SIGKILL go to the process group, as a terminal's do.

**Tests.** The first six in `tests/test_true_reports.py`.

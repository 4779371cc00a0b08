# Output, and the ends of cancelled tasks, left without a digest

**A client could read a process's or a connection's output, or a cancelled task's end, before any digest covered what had led to it.
A wrong replay after a crash was then served.
All of those now wait for a digest, as results do.**

**Found by** a developer, by reading. It needs a second bug to do harm. K14 and K15 of ee228749's list.

**Cause.** [The first fix](new-replays-that-are-not-checked.md) guessed that a digest for each piece of output would cost too much, and did not measure it.

**Fix.** A Receive that gives anything waits, unless it reads in bulk and has not reached the end. A transfer is whole or absent, so only its end is an answer.

**Cost.** A line through `cat` in a Swarm, as the median of 200, with the host's CPU time for each. One run each, on a machine at a load of 100.

| | 0a59a953 | with the fix |
|---|---|---|
| stepped | 17 ms, 8.6 ms of CPU | 17 ms, 7.8 ms |
| live | 13 ms, 14 ms | 29 ms, 20 ms |

From `bench/expose.py` and `bench/transfers.py`, both builds at once, at a load of 150. Each pair is of Python and of the command line.

| | 0a59a953 | with the fix |
|---|---|---|
| a small call through an exposed port, ms (one round) | 74, 62 | 114, 82 |
| out of a forwarded port, MB/s (two rounds) | 6.9, 10.6 | 5.4, 6.6 |
| a download, MB/s (two rounds) | 11.6, 13.4 | 12.2, 15.0 |

With a digest for each piece of a transfer too, reading 64 MiB from a live cluster took 6.2 s in place of 3.0, so that was dropped.

**What remains.** Only a hash that the first run took can check a replay, so each of these sets two promises against each other.

- A result at its deadline, or of a task that a deadline ended, must leave within 2 s, and a hash can take longer. Its digest is still recorded when it is ready.
- A cluster that is stalled within a step cannot be cut, and the client that waits may be the only one who can free it.
- A fork must cost the same whatever its parent wrote, so its digest comes half a second later.
- A console, a status, the counts of links and the acknowledgement of an input wait for none. That was not tried.

**Test.** `test_replay_checks.py`: `straight_after_a_result[output]` and `after_a_cancelled_command`. `after_a_result_at_its_deadline` is expected to fail.

# A relay's second ask started tasks that the first had been refused

**An owner withholds a reply only if all its tasks are recorded, and the relay asks again only those owners that withheld.
It came with [the bound on relayed replies](bug-h01-held-results-have-no-bound.md). Found by the tester of that fix.**

**How it showed.** Two siblings got the same command, with 40 kB of output, one through its owner and one through another host. One machine of each was at its limit of commands.
In the second sibling that machine ran the command all the same, after the others had ended, so their digests differed.

**Cause.** The relay fetched a large reply by sending the whole request again. A refusal is no input and leaves no record, so the task was offered again.

**Fix.** `RetryWouldStartNothing` in `exec.cc`, and `FetchWithheld` in `scatter.cc`. While it waits for room, the relay also reminds a lone owner of the request, which could otherwise be forgotten, and run again.

**Test.** `test_open_result_limits.py: starts_no_task`, with a member that is resumed meanwhile. It fails without the fix. The reminder has none.

**Cost.** The reply of an owner that has refused some of its tasks is not counted by the relay. That part of H01 is open, and `though_a_task_was_refused` is expected to fail.
It needs a second ask that only fetches, and a first reply that carries the refusals.

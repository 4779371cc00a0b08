# A relay's second ask started tasks that the first had been refused

**The relay asks again only for tasks that are recorded, and only those owners that withheld.
It came with [the bound on relayed replies](h01-held-results-have-no-bound.md). Found by the tester of that fix.**

**How it showed.** Two siblings got the same command, with 40 kB of output, one through its owner and one through another host. One machine of each was at its limit of commands.
In the second sibling that machine ran the command all the same, after the others had ended, so their digests differed.

**Cause.** The relay fetched a large reply by sending the whole request again. A refusal is no input and leaves no record, so the task was offered again.

**Fix.** `RetryWouldStartNothing` in `exec.cc`, and `FetchWithheld` in `scatter.cc`. While it waits for room, the relay also reminds a lone owner of the request, which could otherwise be forgotten, and run again.

**Test.** `test_open_result_limits.py: starts_no_task`, with a member that is resumed meanwhile. It fails without the fix. The reminder has none.

**Cost.** At first an owner that had refused some of its tasks answered in full, so the relay did not count that reply. [Now it withholds that too](h01-held-results-have-no-bound.md).

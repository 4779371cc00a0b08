# `attach` counted a step whose record was unfinished

**A trainer died just as a step's record had entered the cluster. `attach` counted the step, the host later cancelled the write, and the next `attach` undid a confirmed action.
`attach` now asks the host whether that write has ended.** L08 of fc7e6b33's list, and the long reply of T23.

**Who found it.** A tester of episodes (a model).

**The cause.** `attach` read the steps on a fork, where the write ran to its end, and gave the original, where it was suspended. It took the write's entry in the history for its end.
It also ignored the numbers of the records, so a gap shifted every later step.

**The fix.** A history now says whether its last input's task has ended. If the last record's write is unfinished or was cancelled, `attach` forks from just before that write, and makes it again.
The step stands, and the copy has its siblings' digest. A record with a gap raises `DataLoss`.

We considered three other ways. Going back to before the step would be wrong if a cancelled write was still answered as a success. Repeating the write under its request id works for only ten minutes.
A second input, as a mark of the write's end, would cost every step another commit.

A refused reply of over 65,536 characters was shortened only in its record, so an attached episode had other steps. It is now shortened once, when the step is made.

**What it costs.** One more field in the reply of `History`. An attach that meets such a record replays up to it.

**The test.** `test_attaching.py`. A write cannot be held open at will, so one case checks the host's answer with a real open task, and another plants that answer.

# After a replay, a process with two streams was granted other amounts than its siblings

**A grant is computed from runs of pieces that might have been joined, so it does not depend on which were.
Found by a tester of the core.**

**How it showed.** A stepped cluster's `Process` wrote small pieces to stdout and stderr by turns. After a kill of its engine or host, with no call under way, its next grant was of 258 KiB where its siblings' was of 266.
It read other amounts from then on, and the digests differed. No output was lost.

**Cause.** A task log joins small pieces once it holds 64, and forgets those that were granted. A replay notes a part's inputs before its outputs, so it forgets sooner, and joins others.
The grant went up to the last boundary between pieces that the client had passed.

**Fix.** Pieces are joined only if they end in the same block of 4 KiB, so the runs of such pieces are the same in every log. `GrantableBytes` in `streams.cc` stops at the first run that the client has not read whole,
or within it if it is of one stream. A grant is now due, and a transfer's next step is counted, by the client's offsets. Counted from the boundary, that step could have stopped a stepped cluster short of what the call waited for.

**Test.** `test_whole_streams.py: changes_no_later_grant`, which failed before.

**Cost.** If a client is behind in such a run of both streams, its grant may differ from the one that a host of an earlier release would give. Siblings on hosts of both may then part. No format changes.

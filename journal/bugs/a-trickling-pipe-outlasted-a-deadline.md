# A trickling pipe outlasted an upload's deadline

**`upload(PIPE, deadline=1)` went on for as long as the pipe gave a few bytes every 50 ms.
The deadline is now checked before every read, as [in the command line](exec-read-an-endless-pipe-into-memory.md).**

**Found by** a model that tested files and builds.

**The cause.** It was checked only when a poll timed out.

**What it costs.** Nothing.

**The test.** `test_piped_input.py: trickling_pipe`.

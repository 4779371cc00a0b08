# Many streams with deadlines stopped a host's journal

**A transaction now counts the horizons that it carries, and a deadline takes at most 17 bytes of one, where it took up to 150.**
Found by the tester of the calls. It came with [the wall timers](new-a-new-owner-forgot-wall-timers.md).

**How it showed.** With 13,000 streaming tasks that had deadlines, every write of their host failed with "request is too large", also after a restart.

**The cause.** A cluster's timers are part of its horizon. `InputLogs::Drain` counted only inputs, so it put a thousand horizons of any size in one transaction, which the writer repeated for ever.

**The fix.** It counts both. A deadline names its task by machine and number, in packed lists, so the 16,000 tasks that a cluster may have fit in 272 KB.

**The test.** `journal_test.cc: TheTimersOfManyClusters...`.

**What it costs.** The record's format, which no release has written. The time left is rounded up to a millisecond.

# A member of etcd ended without a word

**`coppice etcd` now says which signal stopped it, and who sent that. What ended it that once is not known. No write was lost and no answer was wrong.**

**How it showed.** Found by the project's own tests, in a trial of `test_fleet_faults.py` on a shared machine. Twelve seconds after a restart, one member's `coppice etcd` and its etcd both ended.
Neither logged anything, and the kernel recorded no crash. The trial does not restart a member that it did not stop. So after its next power cut the other two rightly waited for that one, and the trial gave up.

**What it can have been.** Only a signal ends the process so: `SIGTERM` or `SIGKILL` from outside the test, or `SIGPIPE`, which it did not ignore. We found no write that could raise the last.
That machine reused process ids within about a minute, so another program that signalled a stale id could have done it. We found no such signal in the project.
Three more trials of the same faults did not repeat it.

**What was done.** The process now ignores `SIGPIPE`, as a host does. That is a precaution, and no test fails without it. A trial that gives up now prints each node's exit code, which will tell the signal next time.
`SIGTERM` and `SIGINT` were the only ways left to end with no message and a code of 0, and they are now logged. Any other signal shows in the exit status.

**The test.** `test_fleet_folders.py: who_stopped_it`.

**What it costs.** Nothing.

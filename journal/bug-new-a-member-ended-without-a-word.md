# A member of etcd ended without a word

**Open. It was seen once, and its cause is not known. No write was lost and no answer was wrong.**

**How it showed.** Found by the project's own tests, in a trial of `test_fleet_faults.py` on a shared machine. Twelve seconds after a restart, one member's `coppice etcd` and its etcd both ended.
Neither logged anything, and the kernel recorded no crash. The trial does not restart a member that it did not stop. So after its next power cut the other two rightly waited for that one, and the trial gave up.

**What it can have been.** Only a signal ends the process so: `SIGTERM` or `SIGKILL` from outside the test, or `SIGPIPE`, which it did not ignore. We found no write that could raise the last.
That machine reused process ids within about a minute, so another program that signalled a stale id could have done it. We found no such signal in the project.
Three more trials of the same faults did not repeat it.

**What was done.** The process now ignores `SIGPIPE`, as a host does. That is a precaution, and no test fails without it. A trial that gives up now prints each node's exit code, which will tell the signal next time.

**What it costs.** Nothing.

# An engine was killed as hung while its reclaimer only waited

**The recount of a `check` now runs as a watched job, and a step that waits for many pages excuses the threads that it blocks.**
A `check` that took over 12 s made the engine exit with `its thread "reclaimer" has hung`, and every cluster on the host replayed.
We reproduced that message this way. Whether it is what happened in the four first sightings, which left no trace, we cannot tell.

## How it showed

Four times in training trials, on hosts that were short of memory and of CPU time. It shows for certain if a guest has written 3,000 MiB,
the engine shares one CPU with twelve busy loops, and a client calls `check`. By arithmetic, an idle host would need over 10 GiB of hashed pages.

## The cause

The watchdog spares a blocked job while another job runs, or while some thread is in one long wait for the store. The reclaimer can be held up by two things
that were neither:

- A recount halts it, and ran on the thread that reads requests, which only the daemon watches.
- It waits for a cluster's step to end. A step that makes thousands of short waits for the store was spared itself, but spared nobody else. We saw this only in a unit test.

## The fix

The recount has a work queue, for which the thread that reads requests waits. `WatchedThread::in_slow_wait` also holds for a step that has waited for the store
since the last look and has not ended. The trial now fails if a host's log says `has hung`.

## The tests

`test_hangs.py::test_a_long_check_is_not_a_hang`, with a recount that is planted to take 15 s, and
`WatchdogTest.SparesThreadsThatAreBlockedWhileOneStepWaitsForManyPages`. Both fail without the fix.

## What it costs

A thread that is really blocked is found later, by as long as such a step or recount lasts.

Found by the review of commit 3105860 that covered sanitizers and flaky tests.

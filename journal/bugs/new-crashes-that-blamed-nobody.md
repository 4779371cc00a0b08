# A crash outside a cluster's turn blamed nobody, and could repeat for ever

**A crash or hang in loading, saving, sharing, warming or hashing a cut now counts against the cluster for which that was done.
A job that spins is ended after 5 minutes of CPU time, plus 20 s for each GiB of the host's budget.
The count of crashes is kept in a file, and outlasts a restart.**

## How it showed

SECURITY.md admitted all three. With a planted bug that crashes the loading of one checkpoint, the host crashed at each attempt to recover that cluster, and quarantined nothing.

## The cause

Only a cluster's own turn named a suspect. Any CPU time was taken for a job's progress. The count was in the daemon's memory.

## The fix

Each request's job names its cut (`SubjectOf`), and the daemon knows for which node it holds each cut. A cut that has no node, as in an import, fails its call with an error that clients do not retry.
The watchdog counts a job's CPU time since it last waited for the store. Without such a wait a job can touch only what is in memory, so the limit grows with the budget.

## The tests

`test_quarantine.py`: `test_a_checkpoint_that_crashes_its_loader_is_blamed` and `test_crashes_still_count_after_a_restart`. `watchdog_test`: `FindsAJobThatSpins`.

## What it costs

One small synced file for each crash. A crash on a thread that works for no one cluster, as in spilling, compressing or merging pages, still blames none: we know of no such crash.

Found by a developer, following up what the documents admitted.

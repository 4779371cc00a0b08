# A hundred `check` calls at once deadlocked a host

**Collections take turns as fibers, so only one holds a spare thread.
Checks that wait together share one reading of the store.
Nothing else changes.**

## How it showed

Of 100 checks, 8 were answered. The host then did nothing more, and kept its lease.

## The cause

Each check waited for the store's lock on one of 64 spare threads. The collection that held the lock needed one more.

## The fix

`StoreKeeper::Collect` takes a turn before it takes a thread. `StoreKeeper::Repair` gives all who waited the findings of the first run that began after their calls.

## The test

`tests/test_repairs.py`: `test_more_checks_at_once_than_the_daemon_has_threads_are_all_answered`.

## What it costs

Nothing.

Found by the review of commit 3105860 that covered the storage path.

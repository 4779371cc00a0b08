# `export` and `cp` reused the draft of a run that was killed

**A draft's name is random, and it is made exclusively.
So no run can find another's bytes in its own.
Ctrl-C removes the draft of an `export` or a `capture`.**

## How it showed

In a container, where each run has the same pid, `coppice export` succeeded with another cluster's pages in its holes. A copy of 3 bytes had 262,144.

## The cause

The draft was `NAME.PID.partial`, and was opened without being emptied. Python's `capture` had one name for all runs, so two at once could mix.

## The fix

`DraftPath` and `draft_path` draw the name, and the draft is made with `O_EXCL` or `mkdir`.

## The test

`tests/test_local_files.py`: `test_a_copy_has_nothing_of_a_killed_run_with_the_same_pid`.

## What it costs

Each run that is killed leaves its own `NAME.*.partial`, for the user to remove.

Found by the review of commit 3105860 that covered the storage path, and the one that covered the API and the clients.

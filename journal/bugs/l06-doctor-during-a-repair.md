# During a repair, `doctor` saw no missing copy

**`objects_short_of_copies` is published as soon as the copies are counted, and goes down as they are made.
After a host has come, gone or restarted, every object counts as short until it has been counted again.
An object that is short stays in its host's care until it is mended.**

## How it showed

Three hosts were given empty disks in turn, each once `doctor` found nothing, as the documents advise. Each repair was still under way, and the cluster was lost.

## The cause

The figure was published when a repair ended, and counted only what it had failed to mend.

## The fix

`Replicator` keeps the set of objects that are short, from the count until each has its copies, also if its cluster moves away. `tally()` reports all objects as uncounted
while the hosts differ from those of the last count. `doctor` waits up to 5 s for a count, and then warns.

## The test

`tests/test_repairs.py`: `test_doctor_says_that_copies_are_missing_until_they_have_been_made`.

## What it costs

`doctor` can take 5 s longer. The metric rises for a moment whenever a host starts, which is too short for the alert. There is one more counter, `objects_uncounted`.

Found by the review of commit 3105860 that covered the storage path.

# Files that were reported as written were not on the disk

**Every file that a client writes goes to a draft, is synced, is renamed, and has its folder synced.
Only then does the call succeed. Folders that had to be made are synced too.
One module in each client does this: `local_files`.**

## How it showed

A cluster was exported, copied from and pruned. The power was cut 7 s later. The export's files had their names and sizes, and were all zeros.

## The cause

Neither client called `fsync`, before its rename or after. A folder's download also removed each old file before it wrote the new one.

## The fix

`export`, `cp`, `download` and `capture` go through `src/cli/local_files.cc` or `python/coppice/local_files.py`, and `init` syncs what it writes.
The command's `capture` used to write in place, so a failure left half a file. Under asyncio the syncs run off the loop.

## The tests

`tests/test_local_files.py`, for both clients. `test_all_that_is_saved_is_synced` counts a sync for each file and folder.
`test_a_file_gets_its_name_between_its_own_sync_and_its_folders` makes each of the two syncs fail, and sees the call fail with the old file, or the new one, whole.

## What it costs

An export waits for the disk to take it, and a folder's download waits for one sync for each file. No format changes, so an export
still has no checksum of its memory and disks.

Found by the review of commit 3105860 that covered power cuts.

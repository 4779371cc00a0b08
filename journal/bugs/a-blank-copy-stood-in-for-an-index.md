# A blank copy stood in for an index

**A first backup that failed left a blank `index.copy`. If ee228749's client then backed up there, and `index` was later damaged, the folder passed for new and its packs were deleted.
The backup is now refused.**

**Found by** a model that tested the fixes to backups, by reading.

**Cause.** That client writes no copy, and a blank one was believed.

**Fix.** A blank copy does not stand in for a damaged index. A new folder also gets a blank `index`, which that client refuses, so the two cannot come to differ.

**Cost.** One more small file written, in a new folder.

**Test.** `test_backup_corners.py: blank_copy`.

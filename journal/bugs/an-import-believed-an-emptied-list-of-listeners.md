# An import believed an emptied list of listeners

**An export whose `cluster.listeners` was emptied, as by a copy onto a full disk, was imported with its exposed port open.
It is now refused.**

**Found by** a model that tested the fixes to exports, by reading.

**Cause.** Only its lines have checksums.

**Fix.** An export with nothing to list has no such file, so an empty one is damage.

**What remains.** A deleted list is not missed. `cluster.hashes` could name it, but an export that resumes makes those hashes from the checkpoint alone, which lacks the list.

**Cost.** None.

**Test.** `test_backup_corners.py: emptied_list`. Its case `deleted` is expected to fail.

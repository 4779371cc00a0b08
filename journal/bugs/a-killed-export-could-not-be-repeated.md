# A killed export could not be repeated

**An export into a mount point keeps its draft inside. If it was killed, every later export found the folder not empty.
The next export now removes such a draft.**

**Who found it.** A model that tested [the earlier fix](an-export-into-a-mount-point-failed.md).

**The cause and the fix.** Nothing told a dead export's draft from a running one's. Both clients now hold a lock on their draft, and remove one that nobody has locked.

**What remains.** On a file system that cannot lock a folder, the draft stays. So do the files of an export that is killed while it moves them up, which takes a few renames.

**The cost.** A lock for each export.

**The test.** `test_local_files.py: clears_away`.

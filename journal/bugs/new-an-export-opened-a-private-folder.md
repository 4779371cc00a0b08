# `coppice export` made a private folder readable, and did not follow links

**The draft takes the mode of the empty folder that it replaces, and the folder's path is resolved first.**

**How it showed.** A folder of mode 0700 was 0755 afterwards, with the guests' memory in it. An export through a link failed at its end, and `LINK/../out` was written elsewhere. Found by a tester of operations.

**Cause.** A new folder was renamed over the path as it was spelt. The Python client did not have the first two bugs.

**Fix.** `FolderWriter` in `src/cli/folder_chunks.cc`.

A tester of the fix found that root's export into a user's private folder was then unreadable to that user. Both clients now keep the folder's owner too (`test_local_files.py: owner`).

**Test.** `test_local_files.py: private`. It fails without the fix.

**Cost.** None.

# An export into the current folder replaced that folder

**The finished draft's contents are moved into the current folder. Any other folder is still made by one rename.**

**How it showed.** Found by a tester. After `coppice export ID .`, which succeeded, `ls` showed nothing. A Python program lost its working folder.

**Cause.** The draft was renamed over the empty folder, and whoever was in that stayed in the deleted one.

**Test.** `test_local_files.py: into_the_current_folder`.

**Cost.** There an export appears in a few renames, and not in one. A kill between them leaves a part, which `import` refuses.

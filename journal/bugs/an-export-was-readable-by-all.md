# An export could be read by every local user

**`coppice export` wrote the guests' whole memory and disks in files of mode 0644. Python's export did too, if it went into the current folder (S02 of ee228749's list).**

**Who found it.** The models that tested ee228749.

**The cause.** Only the umask decided the files' modes, and the command's folder's too.

**The fix.** Both clients make each file 0600, and a new folder 0700. If root fills another user's folder, the files become that user's.

**What it costs.** Whoever shares an export must now `chmod` it.

**The test.** `test_local_files.py: only_its_owner_may_read_an_export`.

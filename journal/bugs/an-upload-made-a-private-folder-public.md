# An upload made a private folder public

**`machine.upload` gave a new folder the mode 0755, whatever its source's, so the guest's other users could read a folder of keys.
It now keeps the source's mode, as `coppice cp` does and its docstring said.**

**Found by** a model that tested files and builds.

**The cause.** The top folder is not in the archive, and the client sent a fixed mode for it.

**What it costs.** A folder from `tempfile` is private, and now stays so.

**The test.** `test_folders.py: stays_private_in_the_machine`.

# An import took an export whose files had been emptied

**An export with an empty `agent` file is refused. Other damage that leaves the files well formed is not found, since an export has no checksum. That is open.**

**How it showed.** Found by a tester, as a lead. With `m0/agent` emptied, the import succeeded, and every command on m0 was `AgentDown`. With `m0/console` cut short, it gave a cluster with a shorter console, and another digest.

**The cause.** An empty message is a sound one: that of a machine which has just been switched on.

**The fix.** Every cluster's set-up runs a command on each machine, so no export has such a file. Only `FromExport` checks that, so whatever a fleet has stored still loads.

**The test.** `test_bad_input.py: a_file_that_was_emptied`.

**What it costs.** One `stat` for each machine.

**Still open.** A console may have any length up to 64 KiB, as a page may have any bytes. So the damaged folder is exactly the export of another cluster, and no check of the exports that exist can refuse it.
A checksum in `cluster.state` would change every digest, which a machine version must keep. One in a file of its own would be a new format, in which the digest no longer covers all that `export` writes. We did not make that change.
The case `console` is expected to fail.

# An import takes an export whose files have been emptied

**Open. Damage that leaves the files well formed is not found, since an export has no checksum.**

**How it showed.** Found by a tester, as a lead. With `m0/agent` emptied, the import succeeded, and every command on m0 was `AgentDown`. With `m0/console` cut short, it gave a cluster with a shorter console, and another digest.

**The cause.** An empty `agent` is that of a machine which has never run a command. A console may have any length up to 64 KiB, as a page may have any bytes.
So the damaged folder is exactly the export of another cluster.

**What was tried.** We refused an empty `agent` file, and undid that: it also refused a sound export of machines that have no agent, such as the API fuzzer's.

**Left to try.** A checksum in `cluster.state` would change every digest, which a machine version must keep. One in a file of its own would be a new format, in which the digest no longer covers all that `export` writes.
Neither would help the exports that exist.

**The test.** `test_bad_input.py: a_file_that_was_emptied`, which is expected to fail.

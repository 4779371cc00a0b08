# An import took an export whose files had been emptied

**An export has one more file, `cluster.hashes`, and an import refuses any file that differs from it. An export without that file is taken as before.**

**How it showed.** Found by a tester, as a lead. With `m0/agent` emptied, the import succeeded, and every command on m0 was `AgentDown`. With `m0/console` cut short, it gave a cluster with a shorter console, and another digest.

**The cause.** An empty `agent` is that of a machine which has never run a command. A console may have any length up to 64 KiB, as a page may have any bytes.
So the damaged folder was exactly the export of another cluster.

**What was tried.** We refused an empty `agent` file, and undid that: it also refused a sound export of machines that have no agent, such as the API fuzzer's.
A checksum in `cluster.state` would change every digest, which a machine version must keep.

**The fix.** [hash_list.h](../../src/store/hash_list.h). The list is the checkpoint's manifest as text, so nothing is hashed twice, and equal clusters have equal lists.
Its name has a dot since a tester of the fix found that plain `hashes` was in the way of a machine of that name.
Nothing can check the exports that exist, so compare the `digest()` of a paused import with the one that you kept.

**The tests.** `test_bad_input.py: a_file_that_was_emptied` and `against_its_hashes`.

**What it costs.** A format: one more file, which earlier releases ignore. Exports of one cluster by an earlier host and by this one differ in that file. Whoever edits an export must remove it.

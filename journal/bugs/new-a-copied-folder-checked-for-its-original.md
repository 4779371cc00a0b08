# A host whose folder began as a copy checked etcd in the original's name

**A host stands for the former name in its folder only until it has registered under its own.**

**How it showed.** Found by the tester of operations. h1's folder began as a copy of h0's, and h1 wrote nothing itself. A lone member then came back on an old disk while h0 was down. h1 did not wait for h0, and served the state from before a confirmed command.

**The cause.** So that a renamed host would not [wait](l18-an-old-disk-under-one-member.md) for its former name, a host checked for whichever name had made the last write in its folder, for as long as that stood.

**The test.** `test_old_etcd.py: began_as_a_copy`.

**What it costs.** If a lone member restarts in the seconds between a renaming and the adoption of the former name's clusters, the hosts wait until `--trust-disk` is given.
A copy that etcd has never heard of still passes for a renamed host, as a folder that went back together with etcd's disk always could.

# An empty `etcd-revision` hid an old disk

**A host whose `etcd-revision` is empty now refuses to start, and names the file.**

**How it showed.** The check of promises truncated that file and gave etcd an old disk. The host served, and a confirmed cluster was gone.

**The cause.** An empty file was read as no file, because 207145a created it before its first write, so a power cut could leave one. Today's builds create it whole.

**What it costs.** A host of 207145a that lost power in that instant needs the file removed by hand, as the message says. That is better than a silent loss.

**What remains.** A file cut within its first number still passes for the bare number that 3105860 wrote, with no newline to tell them apart. File systems cut at nothing or at a block, so we left that.

**The test.** `test_old_etcd.py: test_a_host_whose_note_of_etcds_revision_was_cut_short_serves_no_old_disk`, which was a strict expected failure.

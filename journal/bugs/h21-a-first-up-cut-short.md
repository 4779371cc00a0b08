# A first `up` that is cut short

**A member that has its founder's mark, and a log with no term, is still a founder: it starts again as new.
It has sent nothing, since etcd writes its term first.
`up` flushes its folder after it has made the lock, and before the credentials.**

**How it showed.** A first `up` was killed just after etcd had made its log. Every later one said that etcd had no quorum. On btrfs, a power cut could keep `tls` and lose `lock`, and `up` then refused the folder as another fleet's.

**The cause.** etcd makes its log before it writes the first members into it, and ignores `--initial-cluster` once there is a log. The lock was never flushed.

**The fix.** As above. A folder is now emptied by one rename, so that no crash leaves part of a log, and the mark's removal is flushed.

**The tests.** `test_etcd_disks.py: first_start_was_cut_short`, with no entry and with one of three, and `flushes_its_lock`.

**What it costs.** One more flush in each `up`.

Found by the review of commit 3105860 that covered power cuts.

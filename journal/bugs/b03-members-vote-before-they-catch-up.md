# Members vote before they have caught up

**With a quorum, a learner is promoted only once it has applied every write that was confirmed before it started.
Without one, a member copies the rest of the longest log into its own before it resumes.
If that log does not go back far enough, it first copies its holder's snapshot and database.**

**How it showed.** A learner got its vote while its log lacked 237 writes. And after a power cut, a member with an old disk voted while it lacked a confirmed write. Neither lost anything.

**The cause.** etcd promotes a learner that has nine tenths of the entries. Without a quorum there is no leader to catch up from.

**The fix.** `AwaitVote` compares the learner's revision with the cluster's. Without a quorum, `PlanCatchUp` finds where the member's log and the longest part, and the member fetches the entries from there on, a megabyte at a time, from their holder's supervisor.
It appends them as if a leader had sent them, with their commit index, since etcd takes a change of voters only once that is committed. This comes after every earlier rule has let it resume, and replaces none.

We tried it in the model first (`-DCATCHES_UP=1`), which also asserts that a member has every confirmed entry when it resumes.

| members | heard | forgetful | roll calls | states | |
|---|---|---|---|---|---|
| 3 | all | 1, rolled back twice, or to a founder's image | 2 | 2.1 million | safe |
| 5 | 4 | 1 | 2 | 7.8 million | safe |
| 5 | all | 2 | 2 | 16 million | safe |

On real members we cut the power 31 times under writes, with three and with five, after random restarts and with up to a minority of old disks. No confirmed write was lost.

etcd keeps 64 to 128 MB of log, and one that was sent a snapshot has nothing from before it. A member that is further behind copies the holder's database and latest snapshot, and puts them where etcd would have (`etcd_snapshot.h`).
The holder's etcd may be running, but without a quorum it commits nothing once it has started. A copy counts only if the database's first pages, which each commit changes, stayed the same throughout.

**What is left.** These still vote first, under the roll call's rules, which lose no write: a member whose holder runs an earlier build, an empty member that an operator lets stand in,
and one whose log has unconfirmed entries that reach past the holder's snapshot, or are of a later term than it.

**The tests.** `test_etcd_joining.py: a_learner_has_every_confirmed_write`, `an_old_disk_copies` and `a_disk_from_before_the_others_logs`.

**What it costs.** A promotion waits for the last tenth. A member that is far behind needs room for a second database, and copies it before there is a quorum. The roll call has two new calls, which are sent to no earlier build.

Found by the review of commit 3105860 that covered the journal and etcd.

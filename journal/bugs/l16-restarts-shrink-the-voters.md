# Restarts shrink the voters

**A member gives up its vote only if no other has, so five voters never become three, and every write is on three disks.
It first takes etcd's one place for a learner, as a lock, so two cannot both see five voters and both leave.
The model finds a lost write without the rule, and without the lock.**

**How it showed.** Two of five members restarted together. Each had itself removed before it could rejoin, which left three voters. Two disks confirmed a write, and two old disks then lost it.

**The cause.** `Readmit` removed the member's vote first, even when it could go no further.

**The fix.** `Etcd::StepToReadmit` refuses to go from an even number of voters to fewer while a member is missing. The member waits, stopped, with its disk and its vote. The lock is a learner at a URL where nothing runs.
A key with a lease would not do: it lapses while its holder is paused with a removal on its way, and a full etcd refuses it. No voter removes another's claim. Its holder goes on after a restart, or drops it if it has resumed from its disk.

**The tests.** `test_etcd_joining.py: five_voters_never_become_three`. The model now lets members leave and join (`-DREJOINS=2`), under the first leader and with one roll call, and finds `any_voter_may_leave`, the old rule, and `no_claim`.

**What it costs.** Two more changes of members in each rejoin of five. If a machine dies while its member rejoins, others that restart wait until it, or an empty member at its address, is back. A member of an earlier build still leaves without asking.

Found by the review of commit 3105860 that covered the journal and etcd.

# A founder's image votes twice

**A folder that `coppice etcd --found` marked may vote only while no member's log has an entry from a leader.
After that it is an empty folder. Before that, it restarts any member that has begun a log, as an old disk does.
The model finds a lost write if either half is left out.**

**How it showed.** One member of three came back on an image from between `--found` and its first start. It voted for the second time in one term, while
the first candidate was paused. The term had two leaders, and the members held different keys for good.

**The cause.** A founder skipped the interruption that ends forgotten votes, even when the roll call had just shown that the others had logs. It also had a
vote whatever the roster said, and was not counted among the members that are behind.

**The fix.** `HasVote` refuses a founder once `HasHadLeader`, and the supervisor then removes the mark, so the member rejoins as a learner. A founder that hears of any log interrupts the others.
One that is still starting counts as a voter that is behind. `--trust-disk` no longer spares a founder the roll call.

**The tests.** `test_etcd_disks.py: an_image_from_before_the_first_start`, and `election_state_test.cc: AFounderVotesOnly...`. The model now has founders (`-DFOUNDERS=true`): it
is safe in 163,000 states, and finds `founder_always_votes`, the old rule, and `founder_does_not_interrupt`.

**What it costs.** At a fleet's first start, founders may restart each other once, and one that is late rejoins. All members must be heard to found a fleet, even with `--trust-disk`.

Found by the review of commit 3105860 that covered the journal and etcd.

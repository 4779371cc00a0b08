# Slow members never regain a quorum

**A member's attempt is ended only after 20 s in which no member has been starting or writing to its folder.
That time doubles with each attempt, as does a limit of ten minutes for one that only seems to progress.
`coppice up` waits for as long as a member makes progress, and says so.**

**How it showed.** Three members that each took 25 s to start never came back from a power cut. Nor did one that needed 32 s to be sent a snapshot. `up` killed an etcd that took over 60 s.

**The cause.** A member that was behind gave up its place after a fixed 20 s, and the next attempt began from nothing. `up` had fixed limits too.

**The fix.** etcd answers no client until it has caught up, so `EtcdProgress` goes by whether its peers' port answers yet, and by the times of its files. Members tell each other in the roll call,
so none gives way to, or restarts, another that is on its way.

**The tests.** `test_etcd_joining.py: slow_to_start`, two cases.

**What it costs.** A member that hangs as it starts holds its place for ten minutes, and `up` waits for it until it is interrupted. The roll call's answer has a new field.

Found by the review of commit 3105860 that covered the journal and etcd, and the one that covered the promises, under faults.

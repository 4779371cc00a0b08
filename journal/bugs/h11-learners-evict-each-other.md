# Learners evict each other, or are left without a vote

**A learner loses its place only after 20 s in which its supervisor has not said that it takes part.
A voter that wants to rejoin waits for the place before it gives up its vote.
`coppice up` sees every member to its vote, and not only those that it started.**

**How it showed.** Two of five members that took over 20 s to catch up removed each other for ever. And after an interrupted `up`, the next succeeded with a member that was still a learner, so one more loss stopped the fleet.

**The cause.** `Readmit` took any learner that was still there after 20 s for dead. `up` promoted only the members that it had started itself.

**The fix.** `Readmit` asks its caller whether the learner is abandoned: the supervisor calls that member's roll, and `up` looks for its process.

**The tests.** `test_etcd_joining.py: a_slow_learner_keeps_its_place`, `up_promotes_a_learner`, and, so that a dead one is still removed, `a_learner_that_nobody_runs`.

**A bug in the first fix.** `up` then waited for every member to serve. With one of three paused or hung it failed after 60 s, and started no host, where 3105860 took 0.2 s.
It now leaves alone a member that it found running, if that is paused or has its vote (`test_etcd_joining.py: up_starts_a_host_while`, two cases).

**What it costs.** A learner that runs and never catches up keeps others from rejoining. `doctor` says whom they wait for.

Found by the review of commit 3105860 that covered the journal and etcd.

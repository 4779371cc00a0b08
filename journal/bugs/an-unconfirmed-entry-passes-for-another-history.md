# An unconfirmed entry passes for another history

**Open. With one old disk among three, the simulated members can wait for an operator though no write is at risk.
It came with the fix for L06, and has not been seen on real members.**

**Found by** `fault_sequences_test.cc`, with the sequence 1828763032.

**The cause,** by reading. A member is heard when an era begins, but stops before it takes that era's term. The other sound member replaces its last, unconfirmed entry, and compacts its log up to there. `HasParted` then cannot rule out that the entry was confirmed, so neither it nor the old disk has a vote.

**A fix to try.** Keep, in the log that begins an era, where each member that was heard had got to. The reserved term is not enough, since eras are drawn at random.

**The test.** `KnownBugOneOldDiskCanLeaveThreeMembersWaiting` is expected not to recover. Until it does, the random sequences with old disks excuse that one kind of wait, which makes their check of recovery less strict. They excuse no loss.

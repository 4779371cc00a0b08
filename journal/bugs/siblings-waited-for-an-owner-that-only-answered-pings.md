# Siblings waited without limit for an owner that only answered pings

**A group on another host waited for its parent's cut for as long as the owner's daemon lived, even if that owner's engine never shared the cut.
It is now replayed after a minute. Part of H10 of ee228749's list.**

**Found by** a model that reviewed the design. It has been shown only in the simulation.

**Cause.** `CutReplicas::Acquire` took a living connection for progress.

**Fix.** It waits 60 s for the cut to open.

**Cost.** A cut that takes over a minute to hash is replayed as well.

**Test.** `cut_replicas_test.cc`: `AGroupIsReplayedIfItsOwnerAnswers`.

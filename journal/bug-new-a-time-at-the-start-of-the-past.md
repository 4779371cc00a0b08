# `fork(at=SECONDS)` keeps an input that entered at the first retained instant

**Open. That one time names two moments, and each is promised. Give a `Moment`, which is exact.** Found by the tester of the core.

**How it showed.** A stepped cluster was partitioned and then forked. The child's history lists the partition at time T. `child.fork(at=T)` was partitioned, though the time of a line should undo that line.
The same happens to a cluster's own input if the checkpoint that begins its retained past was taken at that instant.

**The cause.** `Past::Find` counts inputs from the earliest retained moment, so those before it stay.

**Why it is not mended.** The state before that input is not retained, so the only other answer is a refusal. But T is also the time of the child's first command and of `history().earliest`,
and a fork at either of those is promised to work. A number of seconds cannot say which is meant. `at=line.moment` can, and is refused.
[The guide](../docs/understanding-a-rollout.md) now says which of the two a time means there. That is no fix.

**The test.** `test_past.py: just_before_the_cut`, which is expected to fail.

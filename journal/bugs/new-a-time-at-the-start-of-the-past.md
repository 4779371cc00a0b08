# `fork(at=SECONDS)` keeps an input that entered at the first retained instant

**Open, and no fix is possible. That one time names two moments, and each is promised. Give a `Moment`, which is exact.** Found by the tester of the core.

**How it showed.** A stepped cluster was partitioned and then forked. The child's history lists the partition at time T. `child.fork(at=T)` was partitioned, though the time of a line should undo that line.
The same happens to a cluster's own input if the checkpoint that begins its retained past was taken at that instant.

**The cause.** `Past::Find` counts inputs from the earliest retained moment, so those before it stay.

**Why it is not mended.** The state before that input is not retained, so the only other answer is a refusal. But T is also the time of the child's first command and of `history().earliest`,
and a fork at either of those is promised to work. A number of seconds cannot say which is meant. `at=line.moment` can, and is refused.
So one request, `child.fork(at=T)` of a child that has had no input, is under two promises:

- P29 says that it has the digest of a fork taken at T, which is the child's present. That is partitioned, and is no refusal.
- The time of a line undoes that line, so it is not partitioned, or is refused.

No answer is both. To retain the state before the fault would not help, since that breaks the first as a refusal does. The first is kept, because it is the usual case:
a fault is set up, the cluster is forked, and someone goes back to the start of a rollout. The command line can name that moment only by its time.
[The guide](../../docs/understanding-a-rollout.md) now says which of the two a time means there. That is no fix.

**The tests.** In `test_past.py`, `is_a_fork_taken_then_though` holds the first promise. `undoes_it_or_is_refused` makes the same request for the second, and is expected to fail.

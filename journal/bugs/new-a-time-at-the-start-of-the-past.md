# `fork(at=SECONDS)` keeps an input that entered at the first retained instant

**That one time names two moments, so it is refused, and the error says how to name each.** Found by the tester of the core.

**How it showed.** A stepped cluster was partitioned and then forked. The child's history lists the partition at time T. `child.fork(at=T)` was partitioned, though the time of a line should undo that line.
The same happens to a cluster's own input if the checkpoint that begins its retained past was taken at that instant.

**The cause.** `Past::Find` counts inputs from the earliest retained moment, so those before it stay.

**Why it was first left open.** The state before that input is not retained, so the only other answer is a refusal. But T is also the time of the child's first command and of `history().earliest`,
and a fork at either of those is promised to work. A number of seconds cannot say which is meant. `at=line.moment` can, and is refused.
So one request, `child.fork(at=T)` of a child that has had no input, is under two promises:

- P29 says that it has the digest of a fork taken at T, which is the child's present. That is partitioned, and is no refusal.
- The time of a line undoes that line, so it is not partitioned, or is refused.

No answer is both. To retain the state before the fault would not help, since that breaks the first as a refusal does. The first is kept, because it is the usual case:
a fault is set up, the cluster is forked, and someone goes back to the start of a rollout. The command line can name that moment only by its time.

**The fix.** That reasoning was wrong: it took a refusal for a broken promise, where a silent guess is a wrong answer for half of those who ask. `Past::CheckUnambiguous` refuses the time,
and `--at-earliest` gives the command line the name that it lacked. A time with no such input is served as before. It costs one read of etcd, only at that very instant.

**The test.** `test_past.py: is_ambiguous`. It replaces one test that held the first promise for this request, and one that was expected to fail for the second. It asserts both outcomes, each by its own name.

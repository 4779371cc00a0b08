# A move off a full disk forgot a cluster's requests and output

**A replay borrows its owner's cut only if the caller says that it wants the machines alone. Only a diff does.
Found by the tester of the core.**

**How it showed.** A stepped cluster's disk filled, it was forked to another host, and it was moved or drained while that cut was still on loan.
A retried command then ran a second time, and a process's unread output was RESULT_LOST.

**Cause.** With no standby to send, the new host rebuilds the cluster from the journal. `Replayer::Reach` took any loan at the wanted position in place of a replay,
and a loan has only what a fork inherits of the task log. That became the moved cluster's log.

**Fix.** `Goal::machines_only`. So a new caller gets the whole cluster unless it asks for less.

**Test.** `test_draining.py: just_after_a_fork`, which fails without the fix.

**Cost.** Such a move replays from the last checkpoint, as it does when there is no loan.

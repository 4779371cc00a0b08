# A test took two commands to run one after the other

**`test_failover.py: cut_off_commits_nothing[replies]` once found an unanswered command's line after its successor's.
The test now checks the order in which they entered, and that each ran once. The cause is inferred.**

**Found by** CI, on a busy machine.

**Cause.** The unanswered command was committed before its host was cut off, so it runs after the recovery. The next command usually enters once it has ended, 1.2 guest ms later.
If it enters sooner, both shells run side by side. Five further runs did not overlap, and the failure's log has no instants.

**Fix.** A first form allowed the other order only for a gap of under 1 ms, which depends on the guest's speed. No bound is needed: a command that ended before the next entered has written first.

**Cost.** None. Only a test changed.

# Two tests failed by chance on an overloaded machine

**At a load average of 170, `test_handover.py` and `test_full_etcd.py` each failed once.
Both tests had assumed something that they did not wait for. Their checks are unchanged.**

**Found by** a run of the tests with several hosts, beside the whole suite.

**`clusters_in_use_move`** read a cluster's notes before it joined the threads that wrote them. A last command was still on its way, so the notes lacked it. The test now joins the threads first.

**`another_program_has_filled`** took etcd's alarm to mean that the other program's keys had passed three quarters of the quota. Free pages count towards that alarm too.
In the failed run a host measured 25.6 of 32 MiB in use, 0.7 s before it met the alarm. Without the ballast's 4 MiB that leaves room, and forks went on.
That cause is inferred from the log: eight more fills, four of them on 0a59a953, each wrote 413 to 425 keys and left no room. The test now tops the keys up to 400.

**Cost.** None.

# `doctor` was content while a member of etcd had no vote

**`doctor` now reads etcd's list of members. A learner is a problem, and more voters than are listed draw a warning.**
Found by the tester of operations.

**How it showed.** After an `up` that was interrupted, only two members of three voted, and `doctor` said "ok, 3 members". That is an operator's signal to take down the next machine.

**The cause.** It took any member's answer for health.

**The test.** `test_fleet_folders.py: has_no_vote`.

**What it costs.** One more call. `doctor` fails while a member catches up.

# A wall clock decided an order and a quarantine

**After a step of a host's wall clock, `list` gave a fork before its parent, and a third crash quarantined nothing.
Neither depends on such a step now.** W09 of ee228749's list.

**Who found it.** Models that tested the core under load, and the fleet.

**The cause.** `list` sorted by `created_unix_ms`, and the hour for crashes was counted in wall time.

**The fix.** A new node gets an `order_shift_ms` that puts it after every node that its host has seen. It is zero, and takes no room, while clocks agree. Sorting by the planner's revision was rejected: a host whose copy of the tree lags would misorder forks that wall clocks order rightly. Crashes are timed by the steady clock, and turned into wall times only in their file.

**What it costs.** One comparison for each node that is made or indexed.

**What remains.** A step between a crash and a restart of its host still ages the saved crashes.

**The test.** `test_wall_clock_steps.py`. The web page goes by the same order, which the known issues denied until it had a test there too.

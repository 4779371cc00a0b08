# At 3 GHz a rebooted machine's clock was ahead of the others

**W03 of ee228749's list. After a guest day, a machine that rebooted was 5 ms ahead of its cluster, in every later fork too.
Init now corrects the kernel's rate at each boot.**

**Found by** a model that tested the machines and the engine.

**The cause.** Linux turns ticks into nanoseconds by a multiple of 2^-24, and a third is not one: it is 60 parts in a billion short. A boot sets the clock by an exact division, which drops the error gathered so far.

**The fix.** Init cancels the rounding with `adjtimex`, for any speed. By calculation, what is left reaches 1 ms after eight years. Setting the clock by the kernel's own rounding would also have made members agree, but not with guest time.

**What it costs.** Nothing. Init is part of a cluster's state, so saved clusters go on as before, and no machine version is needed.

**What remains.** A time daemon in the guest may set a rate of its own.

**The test.** `test_across_boots.py`, on both architectures.

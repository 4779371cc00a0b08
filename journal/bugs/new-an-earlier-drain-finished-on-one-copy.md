# An earlier release's drain finished by itself, on one copy

**The count that nobody asked for needs every copy that the fleet wants: three, or one on each host if there are fewer.**

**How it showed.** Found by a developer, by reading. In a fleet of three, an earlier release had begun to drain h0, and h2 was down. h1 then marked h0 as drained, so that its disk could be discarded, while h1 had the only other copy.

**The cause.** The drain of a host that is down asks only for as many copies as the living can hold, since an operator must be able to give up several hosts one by one. `VerifyEarlierDrains` went by that rule,
though nobody had given up anything. After an upgrade of the whole fleet, the first host to start may be the only one alive.

**The fix.** `Replicator::Shortfall` says how few copies will do. `drain` and `hosts remove` accept what they did.

**The test.** `test_draining.py: does_not_finish_by_itself`.

**What it costs.** Such a host stays *draining*, and the count is repeated, until enough hosts are up or the drain is run again.

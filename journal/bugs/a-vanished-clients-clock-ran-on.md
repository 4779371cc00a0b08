# A vanished client's clock ran on

**When a client's machine died, its stepped cluster ran flat out for 80 s more.
A host now notices within 35 s.** H07 of ee228749's list.

**Who found it.** A model that tested the fleet.

**The cause.** A host pinged every 60 s, and waited 20 s for the answer.

**The fix.** It pings every 5 s, and waits 30 s. A shorter wait would cut off clients whose pings queue behind a transfer on a slow link.

**What it costs.** A ping on each idle connection every 5 s. A client that is suspended for over 35 s always has to reconnect.

**What remains.** The clock runs for those 35 s.

**The test.** `test_slow_links.py`, `falls_silent`.

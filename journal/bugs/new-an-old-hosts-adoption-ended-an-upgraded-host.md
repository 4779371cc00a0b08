# An upgraded host exited for good when an old host adopted its clusters

**A deposed host compares only the fields that it knows, to tell an adoption from another process of its name.**

**How it showed.** Found by the tester of operations. During a rolling upgrade, an upgraded host was paused past its lease. It then exited, and blamed a namesake that did not exist.

**The cause.** The old host wrote its record back with [the checksum](w10-a-flipped-bit-in-a-database.md) as an unknown field, so the record no longer equalled the host's own.
It is the mirror image of [an earlier bug](new-a-checksum-kept-an-old-host-out.md).

**The test.** `test_upgrade.py: an_upgraded_host_joins_again`.

**What it costs.** Nothing.

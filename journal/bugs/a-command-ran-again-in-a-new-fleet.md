# A command ran again in a new fleet

**A client's retry reached a new fleet that had the old one's addresses and credentials, and had been restored from its backup. The command ran again.
It now ends as `ResultLost`.**

**Found by** the developer who fixed [the same within one fleet](a-command-ran-twice-across-a-restore.md).

**Cause.** A retry says at which revision it was first sent, and the new fleet took the old one's number for one of its own, later than the restore.
And when a Python program itself repeated a request id after `Unavailable`, that counted as a first attempt, which a restored cluster lets through.

**Fix.** Replies name their fleet, and a request names the fleet of its revision. To a host, another fleet's revision is earlier than all of its own. A call that takes up an open request counts as a retry.

**Cost.** A header and a trailer of 25 bytes.

**Later.** It could still [run again in a fleet that had gone back](a-command-ran-again-after-a-rollback-and-a-restore.md).

**Test.** `test_late_repeats.py: in_a_new_fleet, by_its_id`.

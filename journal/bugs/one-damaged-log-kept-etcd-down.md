# One damaged log kept etcd down

**After a power cut, one flipped bit in one member's log kept the fleet down until an operator moved it, though the others had all of it. K42 of ee228749's list.
The member now reads on past the damage, and sets its log aside if another has its last entry.**

**Found by** the model that [made damage an error](l17-a-damaged-log-looks-short.md).

**Cause.** The reader stopped at the damage, so nothing told how long the log was. We had argued that no code could tell.

**Fix.** Each record carries the running checksum, so those after a damaged one can still be checked against each other (`FindEndOfDamagedLog`). By Raft's rule, a log with the same last entry has every entry before it.
The damaged log then adds nothing to the roll call, and counts as an empty disk (`CanDoWithout`).

**What remains.** If the damage is in the last entry or after it, or no other log has that entry, the members still wait. The others then look the same whether they have every write, or one missed the last and one has forgotten it.

**Cost.** Without a quorum, `coppice up` reads each log once more.

**Test.** `test_etcd_disks.py: another_has_all_of_it`, two cases. `etcd_log_test.cc: NoFlippedBitMakesItLookShorter` checks the end that is found, for every bit.

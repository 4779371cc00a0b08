# Two histories of etcd drew one era

**A member's log could be erased as an earlier part of the others', though it was of another history that had drawn the same era. That had a chance of 1 in 16,384.
It now has a chance of 1 in 2^35, with no change to what is stored.**

**Cause.** Where logs no longer overlap, a later term of the same era was taken to show that its leader had every earlier write. Only 14 of the 45 random bits of an era's first term choose the era.

**Fix.** Within one history, each election adds one to the term. So the later term must now be within 1,024 of the log's own, which uses the other 31 bits.

**The other design.** A record of 128 random bits for each era would make the chance smaller still. But Raft carries only terms, so the record would have to reach each member by another road:
those that resume, those that keep running and those that rejoin. Wherever it failed to, a log would be set aside for nothing, and the folders of earlier releases have none. We did not build it.

**Cost.** A log that has missed over 1,024 elections, and no longer overlaps the others', is set aside and not erased.

**Test.** `election_state_test.cc`: `AnotherHistoryDrewTheSameEra`.

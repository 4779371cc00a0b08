# A damaged log looks short

**Only a write that a power cut tore may end a member's log early. Anything else is damage, and an error.
Without a quorum the others then wait for that member. With one, it sets its log aside and rejoins.
No single flipped bit makes a log look shorter, unless it leaves a sector of the last write blank.**

**How it showed.** One member of three missed a write, one forgot it, and the third had it behind a record with one flipped bit. The third reported a short log, was outvoted, and erased it.

**The cause.** The reader ended the log at the first record that failed its checksum, whatever followed.

**The fix.** etcd takes a bad record for torn if it has a blank sector, but a value may hold zeros, and a damaged length may reach into the zeros after the log. So a record is also damaged if one flipped bit explains it,
or if later records show that the file was flushed after it. The checksums must chain from file to file, a record's type must make sense, and a snapshot's file must pass its checksum, since a log with no roster was passed over too.

**The tests.** `etcd_log_test.cc: NoFlippedBitMakesItLookShorter` and `ABlankSector...`; `test_etcd_disks.py: log_is_damaged`, two cases.

**A bug in the first fix.** Many records end in a byte with one bit set. If a power cut tore the write just before that byte, one flipped bit explained the record, so it passed for damage and the fleet stayed down, a lone member for good.
A bit that is missing from a blank sector now counts as torn (`etcd_log_test.cc: AWriteThatLacksOnlyItsLastBit...`).

**What it costs.** After a power cut, one damaged log keeps the fleet down until an operator moves it away, as the error says, even if the other logs have every write. A sector of the very last write that reads as zeros still passes for torn: nothing tells the two apart.

`coppice up` stops at such a log too, and must. The other disks look the same whether they have every write, or one missed the last and one has forgotten it. Only the unreadable log could tell, so to go on would be this bug again.

Found by the review of commit 3105860 that covered the journal and etcd.

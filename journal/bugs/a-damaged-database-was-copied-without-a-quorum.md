# A damaged database was copied without a quorum

**A member that was far behind copied the first database that it found, unchecked. The damage won the vote, or no quorum returned.
It now reads each candidate through, and compares them. L07 and K43 of ee228749's list.**

**Who found it.** A model that tested the tree journal and etcd.

**How it showed.** After a power cut, one member's database was cut short, and a member that had been away copied it, so two crashed at each start. With a flipped bit, all three served the wrong value.

**The cause.** The audit asks etcd, which serves nobody until it has had a quorum. So this path had none.

**The fix.** `EtcdDatabase` walks the file itself. `CopyAuditedSnapshot` takes only one that is whole and that no other contradicts, unless a third bears it out.
If two members differ over a record with no checksum, each looks for the put in its log, which has checksums. The one that is wrong says so in the roll call, and the third rejoins from the other.

The copy is built in a new folder, with all the entries, and then takes the place of the member's data. So a stand-in, and a member whose unconfirmed entries reach past the snapshot, now catch up before they vote too (K43).

**What it costs.** A member that is far behind fetches every other member's database, and needs room for them. It also needs a log file beside its old one.

**What remains.** If two databases differ and no log shows which is right, the third member waits for an operator. A sole copy is checked only by its structure and checksums. etcd's own snapshots to a running member are not audited first.

**The tests.** `test_etcd_damage.py: far_behind`. `test_etcd.py: lost_while_another_member_rejoins` checks that the stand-in has caught up.

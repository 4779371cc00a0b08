# One flipped bit in the leader's database reached every member

**A member audits the leader before it rejoins, and keeps its own data in `retired` until the new has passed an audit.
On 207145a, one restart of each follower left no sound copy. Now the leader itself is mended within 20 s of the first.**

**The cause.** A member that restarted beside a quorum erased its disk, and was sent the leader's database unchecked. The leader audited itself once an hour.

**The fix.** `LocalEtcd::AuditLeader` compares the leader with the other voters.

| it finds | the member |
|---|---|
| a wrong checksum, or that two others outvote the leader | has the lead handed over, and tries again |
| two that differ, or a record that nobody has whole | resumes on its own disk, by the roll call, so that three can compare |
| two that differ, and it has no disk | waits, since its copy would give one of them a second vote |

A member that is asked for its standing also audits itself 5 s later.

**What else was considered.** Keeping the old data is not enough alone: a copy of damage that has no checksum outvotes the sound member, and then passes its audit.
Reading the stopped member's database, to break the tie, would need a parser of bbolt and of etcd's revisions.

**The tests.** `test_etcd_damage.py: do_not_copy_damage` and `keeps_its_database` fail on 207145a.

**What it costs.** Each rejoin reads two members' records once more, and holds two copies of the data until its audit. Resuming beside a quorum restarts the other members, so requests pause for an election or two.

# A flipped bit in a member's database

**The journal's records carry a checksum of key and value. A host reads one that fails from another member, and never serves it.
Each member compares all its records with another's when it starts, and every hour, and rejoins if it is damaged.
Earlier builds read and change such records as before.**

**How it showed.** One bit was flipped in one member's database of three. A host that read from it said that a protected cluster was not protected.

**The cause.** etcd's database has no checksums, and a host took whatever parsed.

**The fix.** An ordinary new field would not do: an earlier build keeps unknown fields when it changes a record, so it would write a stale checksum. Ours comes first, and is longer than it need be. That build writes it back last and short, where it means nothing (`checksum.h`).

A checksum cannot cover a revision, a key that has left its range, a blob's name, or a record that an earlier build wrote. So `AuditMember` compares members, a page at a time. We did not use etcd's own check: it stops whichever member asks, right or wrong, and its hash holds up writes.
A member with a wrong checksum gives up the lead, and rejoins once a sound member leads. One that two others outvote does the same, and sets its folder aside. If the two that `coppice up` resumes disagree, it starts the third on its own database to decide.

Records that an earlier build wrote are given checksums once no host of such a build is alive (`checksum_upgrade.h`). Each is written again as it is, if all members agree on it, and no event tells of that.
Until then a lone member's audit compares them with its log, which has checksums, if that still goes back to its first entry.

**The tests.** `checksum_test.cc`; `test_etcd_disks.py: up_replaces_a_damaged_database`, `of_the_only_member`, `of_an_earlier_build` and `database_differs`; `journal_test.cc: EarlierRecords`.

**What is left.** A lone member's record that was damaged before the upgrade, and is no longer in its log, has no second copy and no checksum, so no code can find that (a case of `of_an_earlier_build`, which is expected to fail). There a label `marker` becomes `marjer`, and every file of the fleet is then what it would be had the user typed `marjer`: the log is gone, and hosts store no labels. A check that refused the one would refuse the other. Nor is a lone member's revision or blob name checked. Under `coppice etcd` damage that no checksum covers can be served until the audit ends, some seconds after a start, and a damaged leader that sends a snapshot gains a second vote for it. The sound member's folder is then set aside, and reported.

**What it costs.** Twelve bytes a record. Each start of a member, and each hour, reads its records and another member's. `coppice up` waits for that. After an upgrade every earlier record is written once more, and etcd has the key `tree/checksum-cursor` meanwhile.

Found by the review of commit 3105860 that covered the journal and etcd.

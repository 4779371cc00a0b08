# A disk of an earlier fleet

**Each founding has a token of its own, from which etcd makes its ids. A fleet that an earlier build founded draws one once it is upgraded, and marks each member's disk with it.
In the roll call, a log whose ids or mark are not those of most members counts as none, and is set aside.
If no fleet has most members, they wait.**

**How it showed.** A fleet was founded again at the same addresses. After a power cut one member came back on a backup of the earlier fleet. Its log was the longest, so it overwrote a write that all three had.

**The cause.** etcd makes its ids from the members' addresses and a token, and we gave it none. The roll call never compared clusters' ids anyway.

**The fix.** `--found` draws a token and writes it in the founder's mark. It cannot come from `init-fleet`, since a fleet is founded again in the same folder. Founders hear each other's in the roll call, and take
that of a member which has begun, or else the greatest (`ChooseFoundingToken`). `DisregardOtherClusters` comes before every other rule, in the supervisor and in `coppice up`.

The ids of a running cluster cannot be changed. So members also agree on a token through etcd, write it in their folders, and then tell etcd that they have (`MarkDisk`). Once all have, each notes that too.
Only from then on does a disk with no mark count as none. Until then it may be that of a member which has yet to be upgraded, and have the last writes.

A fleet that has never run this build on all its members has nothing that names its founding. We first thought that no code could then tell its disks from another's, except where their logs overlap.
But a record that a later database has kept since revision R must be in every earlier database of the same history that has reached R, however both were compacted. So a member with no mark
compares its own database with the one that it is about to copy (`MayHaveLedTo`), and waits if they are of two histories. That reads both once more.

What is left cannot be told. If the longer history has rewritten or deleted every record since the shorter one's last revision, and has compacted and dropped its log up to there,
its disk is exactly what this fleet's own would be after those writes.

**The tests.** `test_etcd_disks.py: a_disk_of_an_earlier_fleet`, four cases and one that is expected to fail, and three cases of `election_state_test.cc`.

**What it costs.** The founder's mark, which was empty, holds a number. Each member's folder gains the file `fleet-mark`, etcd the keys under `coppice/fleet/`, and the roll call's answer three fields.
A member's backup from before the upgrade counts as an empty disk. If most members have such backups and another does not, they wait.

Found by the review of commit 3105860 that covered the journal and etcd.

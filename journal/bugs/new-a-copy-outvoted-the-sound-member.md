# A copy of a damaged database outvoted the sound member

etcd sends the leader's database to a member that has fallen far behind. Damage that no checksum covers then had two votes of three, and the sound member gave up its own.
Each database now names its origin, and two members of one origin are one witness.

## What we had

`coppice etcd` counted the snapshots that its process had received, and compared the copy with the other members. That knowledge was in memory, and `coppice up` had none of it.
The worst case needed no audit to go wrong. The sound member restarts, asks whether the leader agrees with a follower, is told yes by the copy, and copies the damage itself.

## The options

| | verdict |
|---|---|
| End a voter that is sent a snapshot, so that it rejoins by the audited path | It deletes the most code. But if the third member is down, two running members would wait for it, where today they serve. |
| Refuse the snapshot until the third member bears the leader out | The same outage, and it needs a patch to etcd or a listener of our own. |
| Keep the count of snapshots in a file | A crash between the copy and the note loses it. The log records the snapshot first, but its old files are purged, and it does not say who sent it. |
| **Write the member's id into its database** | Chosen. The copy brings the leader's id with it, atomically, and a defragmentation keeps it. |

It became possible once we [built etcd's `main` ourselves](../a-supported-etcd.md). [copy_audit.h](../../src/etcd_supervisor/copy_audit.h) has the rules.

A member that rejoins also has a copy, until its first audit. We thought of letting it vouch for that at once, since the leader was audited first. It would have been one more rule, and a hole if the learner is sent a second snapshot.

When the sound member restarts and finds no witness, the exact course is to resume on its own disk. But that restarts the others, and a quick rolling restart would meet it every time.
So it compares its stopped database with the leader's records, and resumes only if they differ.

## What is left

- Hosts can believe the two members of one origin until the copy has been audited, which begins within about a second if the third member runs.
- The stopped database is compared exactly while the leader still has that revision, which is 10 to 20 s. After that it shows a changed value, a changed key and a record that went back, but not a record that vanished whole.

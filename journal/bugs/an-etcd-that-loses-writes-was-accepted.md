# An etcd that loses writes was accepted

**`up`, `etcd`, hosts and `doctor` took any release of etcd, and we compacted in the way that etcd's bug 17780 needs.
Releases that lose confirmed writes are now refused, and no compaction is at the latest revision.**

**Found by** a model that read etcd's list of correctness bugs against our code. Nobody saw a write lost.

**The versions.** A lone member before 3.4.21 or 3.5.5 confirms a write before it has saved it (etcd's issue 14370). Releases from 3.5.0 to 3.5.5 can skip or repeat a write after a crash.
The supervisor asks the program for its version before it touches a folder. A host asks the members, since an operator may have started those.

**The compaction.** A compaction at the latest revision removes that revision's deletions. If etcd crashes before it notes that the compaction has finished, it starts again at a lower revision.
Both of our compactions could do that: the periodic one when etcd was idle, and the one that answers an alarm nearly always, since it follows the deletion of the ballast.
The periodic one now stays a revision behind. The other must free the latest deletion, so it needs a later revision from an etcd that refuses puts.

| option | verdict |
|---|---|
| Compact a revision earlier | It frees none of the ballast. |
| Keep small keys to delete afterwards | They run out, and an etcd that filled while no host ran has none. |
| Put a key in a nested transaction, which etcd does not charge to its quota | Chosen. If a release refuses it and has the fix for 17780, we go on without. |

**Cost.** A start of etcd runs `etcd --version` once. A frozen member delays a host's start by 0.25 s.

**Tests.** `test_etcd_version.py`, which [went with etcd 3.4](../a-supported-etcd.md), used a copy of the installed etcd with its version changed. `space_test.cc` checks the revision of both compactions. We did not reproduce 17780 itself, which needs a crash within a few milliseconds.

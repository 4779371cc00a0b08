# `up` and `down` dropped the last copies of etcd's snapshots

**If `run/` was deleted along with `etcd/`, or only the `.snap` files were, `up` or `down` ended the keeper without taking the snapshots that it held. An etcd whose log had been trimmed could not start again.
Both now find the keeper, and put back what it holds.**

**Found by** a model that tested the operator's tools.

**Cause.** [Only its pid file named the keeper](the-keeper-was-lost-track-of.md), and its snapshots were taken only for a member whose log or database had gone too.

**Fix.** For every running member, `RescueEtcdFiles` puts back the deleted snapshots that are later than any in its folder. The keeper does not do so by itself, since it would race with whoever is deleting the folder.

**Cost.** `up` and `down` list the keeper's open files once for each member.

**Test.** `test_etcd_files.py: up with no pid files` and `snapshots_that_alone_were_deleted`. Both failed without the fix.

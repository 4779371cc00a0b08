# `up` went on with an etcd whose files had been deleted

**`up` refuses if most members of etcd write to logs that are no longer in their folders, and restarts them if a minority do. `coppice etcd` restarts such a member at once.**

**How it showed.** Found by a tester of the operator's tools. A running fleet's folder was moved to another disk and linked, or replaced by a backup. [The hosts stopped](new-a-host-outlived-its-folder.md), and `up` started them again.
All that they confirmed from then on was lost at the next clean `down`.

**Cause.** The pid files came along with the copy, so `up` took the old processes for sound members.

**Fix.** `HasLostItsFolder` in [etcd_files.cc](../../src/etcd_supervisor/etcd_files.cc) compares the logs that a member has open with those in its folder.
A tester of this fix put back a backup with an older pid file, so `coppice etcd` also stops a child of its own that this file no longer names.
`up` leaves it to the operator to stop a majority, since those processes may hold the last copy of some write.

**Tests.** `test_fleet_folders.py: folder_was_replaced`, for `up` and for `coppice etcd`.

**Limits.** Nothing watches the members that `up` has started until the next `up` or `down`. To replace only their folders, and not the hosts', is to give etcd old disks.

**Cost.** `coppice etcd` looks at its member's descriptors five times a second.

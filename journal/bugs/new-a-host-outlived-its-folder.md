# A host outlived its folder, and destroyed the next fleet's store

**A host exits, with no checkpoint, within 50 ms of its lock file's being deleted or replaced. Found by the tester of the operator's tools.**

**How it showed.** A user deleted a running fleet's folder, without `coppice down`, and ran `up`. A protected cluster of the new fleet was DATA_LOSS after a clean restart.

**Cause.** The lock and the pid files went with the folder. The old host ran on, and named its files by path, so it overwrote, deleted and set aside the new host's packs.

**Fix.** `ExitOnLosingLock` in `run.cc`. It takes only proof: another file under that name, or its own file with no name left. An error, or a name that is merely missing, may be a failing disk.
Reaching every file through a descriptor of the folder would need no polling, but errors would no longer name paths that an operator can use.

**Test.** `test_starts_and_stops.py: whose_folder_has_gone`, which fails without the fix.

**Limits.** A host that is suspended until the next fleet is up has those 50 ms when it wakes. The old etcd is not stopped by this.

**Cost.** A thread, and twenty calls of `lstat` a second. Deleting `lock` now stops its host.

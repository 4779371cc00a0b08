# Nothing kept track of `etcd-keeper`

**If `run/` was deleted, `up` started a second keeper beside the first, and did not use the snapshots that the first held. `doctor` passed a fleet whose keeper had died.
The keeper is now found again by its command line, as members and hosts are, and `doctor` warns if it is not running.**

**Found by** a model that tested the fixes to etcd.

**Cause.** Only its pid file named it.

**Fix.** `RediscoverProcesses` covers it, and `doctor` asks `LacksFileKeeper`.

**Cost.** One more look through `/proc` when no keeper is on record.

**Test.** `test_etcd_files.py: pid_file_was_deleted` and `keeper_has_died`. Both failed without the fix.

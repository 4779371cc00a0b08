# An empty note stopped an upgrade

A whole run of the tests found it, in `test_upgrade_under_load.py`, on a crowded machine. A host of 2e434e9 was killed, and the new build would not start on its folder: "etcd-revision is damaged".

That release rewrote the file every second, and emptied it first. The kill came between the two steps. That release read an empty file as revision 0, and the new build took it for damage.

In a folder that has no fleet's id, an empty file now means 0, as it did to the release that wrote it. In any other folder it is still damage. The host then cannot tell, at that one start, whether etcd has lost writes, just as the old release could not.

`OldEtcd.AFileThatAnEarlyReleaseLeftEmptyIsNotDamaged` shows it.

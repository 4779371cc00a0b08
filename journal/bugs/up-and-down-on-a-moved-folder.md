# `up` and `down` on a folder that was moved while it ran

**`up` said that the fleet was up, though its hosts could write nothing. `down` restarted etcd, and failed after half a minute or more with a host that would not stop.
Both now refuse at once, name the former path, and change nothing.**

**Found by** a model that tested the operator's tools.

**Cause.** Hosts and etcd name their files and keys by path. Both commands found the processes by their pid files, and took them for sound.

**Fix.** A pid file says where it was written. If a running host's place has gone, the operator is told to move the folder back, or to use `down --force` (`CheckWasNotMoved`).
Neither command could do better, since such a host cannot checkpoint.

A model that tested this fix found that a fleet which was started as `../fleet`, or through a link, passed for moved once that working folder or link was deleted.
Its hosts had indeed lost their files. So the folder's path is now resolved before any process is given it.

**Cost.** None.

**Test.** `test_fleet_folders.py: was_moved` and `outlasts_the_way`, which failed without the fix.

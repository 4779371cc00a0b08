# `down` exited with 0 though it had made no checkpoint

**`down` now exits with 1 unless each host has removed its file `running`, or `--force` was given.**
Found by the tester of operations. No data was lost, but an operator relies on that code before an upgrade or a backup.

**How it showed.** `down` said "Stopped h0" when etcd could not start, so that it killed the hosts unasked, and when a host died while it checkpointed.

**The cause.** It took any last line of a log but an error for success, and its own choice to kill for the user's.

At first we looked for a line in the log, and the tester of etcd found that every `down` then failed under `COPPICE_LOG=warning`.

A tester of that fix found that `down` still succeeded if a host had died before it was called. It now fails for such a host too, unless etcd says that it owns no cluster.
The fleet is down either way, so a second `down` has nothing to do, and succeeds.

**The tests.** `test_fleet_folders.py: down_fails`, `logs_little` and `owns_nothing`.

**What it costs.** One file. A host of an earlier release is judged as before. After a crash or a reboot, `coppice down && coppice up` stops at the first: `up` alone will do.

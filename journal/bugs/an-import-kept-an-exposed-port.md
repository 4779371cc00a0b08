# An import kept listening on an exposed port

**In an import of a cluster that had an exposed port, a guest's call to that port hung, where a fork's is refused at once (K52 of ee228749's list).**

**Who found it.** The model that wrote exposed ports.

**The cause.** A fork kills its listeners because its log of tasks names them. An export has no such log. A backup has one, so restores were right already.

**The fix.** Such an export has one more file, [`cluster.listeners`](../../src/host/cluster/listener_list.h). The import's first checkpoint gets a log with those tasks, so the code that closes a fork's ports closes these, after a recovery too.

**What it costs.** An export reads its checkpoint's log of tasks. The import's digest differs from the export's if a port had to be closed.

**What remains.** An export that an earlier release wrote does not say which command is a listener. Exposing the port again ends the old one.

**The test.** `test_backup.py: an_exposed_port_is_closed_by_an_import_and_by_a_restore`.

# One full disk refused every create and restore

**With one full disk of four, every `create` through that host was refused, and so was a restore. Both now go to another host.
It still takes room on as many hosts as keep copies.**

**Found by** a model that checked a record of clients' calls, and one that tested the operator's tools.

**Cause.** The host that is called stores the cluster first, and clients keep to a host that answers.

**Fix.** A host whose disk is full passes a create on, as one without an amd64 signature does. It prefers hosts that have not reported a full disk.
`coppice restore` sends a batch that is refused as `DISK_FULL` to the next host.

**Cost.** One `statvfs` for each create.

**Test.** `test_backup_corners.py: passes_over_a_full_disk`.

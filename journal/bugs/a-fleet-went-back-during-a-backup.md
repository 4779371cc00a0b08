# A fleet went back during a backup

**If the fleet's folder was put back while a backup waited for it, the clusters that it had lost counted as given up, and the next `--prune` deleted them.
That backup now fails, and the next one holds them. A variant of L02 of ee228749's list.**

**Who found it.** A model that tested the operator's tools.

**The cause.** A backup looked for the last one's mark at its start, and set its own in whatever fleet answered at its end.

**The fix.** It also sets a mark at its start. The call that sets the final mark reads that one, and without it no index is written.

**What it costs.** Two marks for each backup, so a fleet remembers its last 2,048 backups and not 4,096. A folder that is older counts as another series, and holds more.

**What remains.** A fleet that is both copied and put back within one backup goes unnoticed. It lacks nothing that an earlier backup saved.

**The test.** `test_backup_keeping.py: goes_back_meanwhile`.

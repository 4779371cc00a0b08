# A backup was lost with its index

**One wrong byte in `index` made every cluster of a backup unusable, even to `--salvage`. The advice was to remove the file, and the next backup then deleted all that the fleet lacked.
The index now has a copy, and a folder with neither is left alone (L13 of ee228749's list).**

**Who found it.** A model that tested backups, by reading. The test below reproduced it.

**The cause.** Only the index says which manifests are clusters, and it had one copy. A folder without it was taken for a new one.

**The fix.** `index.copy` is written first, so it is never the older. A backup mends the index from it, and `restore --salvage` reads it.
A new folder gets an empty copy before its first pack. So packs with neither file are never those of a first backup that was killed, and such a folder is refused.

**What it costs.** One more small file and its sync. A first backup that ee228749 began and never finished needs a new folder.

**What remains.** If a folder of ee228749 loses its only index, the pages are kept but nothing names them. Later ones [outlast both files](a-backup-was-lost-with-both-its-indexes.md).

**The test.** `test_backup_keeping.py: a_backup_outlasts_its_index`.

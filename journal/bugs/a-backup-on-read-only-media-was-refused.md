# A backup on read-only media could not be restored

**A sound backup in a SquashFS image was refused with "cannot sync …/store: Invalid argument" (H03 of ee228749's list).**

**Who found it.** A model that tested backups.

**The cause.** A store syncs its folder when it finds packs there. A file system that cannot be written has no `fsync`, and says `EINVAL`.

**The fix.** `SyncFolder` takes `EINVAL` to mean that there is nothing to sync, as the clients' own files did already.

**What it costs.** Nothing.

**The test.** `test_backup.py: a_file_system_that_cannot_sync`.

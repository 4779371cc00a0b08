# An export into an empty mount point failed

**An export into an empty volume wrote all its bytes on the parent's disk, and then ended with "Device or resource busy" (H03 of ee228749's list).**

**Who found it.** A model that tested backups.

**The cause.** Both clients wrote a draft beside the folder, and renamed it over that.

**The fix.** If the folder exists, the draft is made inside it, and then moved beside it. If that move fails, the draft stays, and its files are moved up at the end.
This one test also covers a parent that cannot be written, and a bind mount, which `stat` does not show. A `lost+found` no longer counts as content.

**What it costs.** In a mount point the files appear one by one, and an export that is killed leaves its draft there, for [the next to remove](a-killed-export-could-not-be-repeated.md).

**The test.** `test_local_files.py: an_export_fills_an_empty_mount_point`.

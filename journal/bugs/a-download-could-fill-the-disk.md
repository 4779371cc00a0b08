# A download could fill the client's disk

**K33 of ee228749's list. A link to /dev/zero, a huge hole or countless folders made `download` and `cp` write until the disk was full.
Both now stop with `OutputLimit` while 1 GiB is still free, or half of what was free if that is less. Inodes have a like reserve.**

**Found by** the developer of an earlier fix to downloads.

**The cause.** The guest decides a download's size, and only a `deadline` ended it.

**The fix.** `DiskReserve`, in each client, looks at the file system before each piece and each entry: of the file, of the archive in `$TMPDIR`, and of the unpacked folder. So downloads that run together share one reserve.
The machine's disk is no bound, since a sparse file or a pipe may rightly be larger. A fixed size would refuse some honest downloads, and still fill small disks.

**What it costs.** A `statvfs` for each piece. A download that would fit only by using the reserve is refused.

**What remains.** An endless source runs until it meets the reserve, and its draft is then removed. Files that were already unpacked stay. `read` holds a file in memory, and is bounded only by its `max_bytes`, `timeout` or `deadline`.

**The test.** `test_endless_transfers.py`.

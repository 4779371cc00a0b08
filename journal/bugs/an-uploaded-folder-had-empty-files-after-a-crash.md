# An uploaded folder had empty files after a crash

**L11 of ee228749's list. After `upload` of a folder, any `write` and `reboot()`, the folder's files existed with no bytes.
Each file's data now reaches the disk before it gets its name.**

**Found by** a model that tested the clients.

**The cause.** To be quick, the unpacker linked each file before it had any blocks. The next commit of ext4's journal made the name durable, with a size of 0.

**The fix.** On ext4 it waits for the data with `sync_file_range`, which needs no commit. On other file systems it calls `fdatasync`.

**What it costs.** One request to the guest's disk for each file of a folder.

**The test.** `test_across_boots.py`.

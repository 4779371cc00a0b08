# Writes were confirmed by an etcd whose files were gone

**Under `coppice up`, a host looks at the members' files before and after each transaction, and confirms nothing while most are lost.
Before `up`, `down` or `coppice etcd` ends such a member, it pauses it and copies its open files back, through `/proc`.**

**How it showed.** `etcd/` was copied to another disk and linked while the fleet ran. Later writes were confirmed, `doctor` passed, and `down` ended the last copy. [The earlier fix](new-etcd-ran-on-deleted-files.md) looked only at `up`, and advised that very `down`.

**Why both halves.** A check that polled would confirm writes between two looks. And no check can save those made between the copy and the deletion: only the process has them.

**What failed.** We first had the members rejoin one at a time, each from the others, which needs no file to be saved. But bbolt opens its database by name to send a snapshot.
So the leader sent the file that had taken its place: 20 kB of 54 MB in the test, and an old database had the sizes been alike. All are now saved before any rejoins.

A tester of the fix put back `run/` too. With no pid file a member seemed to be down, and so to have lost nothing. Hosts now remember the process, and `up` and `down` find it again by its command line.

**What is left.** etcd does not keep its `.snap` files open, which list the members. They are taken from whatever is in the folder. If that is empty or much older, and the log has been cut since it began,
the saved database is whole but the member cannot resume on it. And etcd ends within 30 s of its folder vanishing, so [hosts now hold its files](etcd-ended-with-its-deleted-files.md).

**The tests.** `test_etcd_files.py`.

**What it costs.** About a dozen calls of `stat` a transaction, and a listing of each member's descriptors once a second. That is in both columns of [the measurements](../three-members.md), and was not timed alone.

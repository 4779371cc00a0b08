# A client was not told that its fleet had gone back

**If the hosts' folders went back in time together with all of etcd's, a running program went on as if its confirmed writes were there. K3 of ee228749's list.
Its next call to a host that has lost a write is now refused as `DataLoss`.**

**Found by** a model that reviewed an earlier release.

**Cause.** Only hosts were witnesses, and their memory went back too.

**Fix.** Each reply carries [a receipt](../../src/tree/receipts.h): a random token of the host's process, and the revision of its latest write. Each process that starts lists its token in etcd, with the last write that it found there.
A receipt's write is gone if its token is not listed, or if the next process found less. The host decides that from memory.

**A bug in the first fix.** A model that tested it saw a lease's thread take the one `DataLoss`, and only log it. Calls whose errors are ignored now show no receipt.

**What else we considered.** A host could compare the revision that clients already send with etcd's. But a fleet that has gone back soon passes that revision, as it does in the test, and a host would have to ask etcd whenever a client had heard later news from another.

**What no code can show.** Stop a fleet, copy every disk, and later start that copy. Whether or not the original ran in between, each process reads the same bytes, so it does the same.
If it did not run, the fleet must serve. So it serves in both cases, until something that did not go back tells it. That is a connected client, or a backup. A `coppice` command remembers nothing from one run to the next.

**Cost.** A header and a trailer of about 40 bytes on each call, and a read and a write of etcd as a host starts.

**Test.** `test_fleet_gone_back.py`.

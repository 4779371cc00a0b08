# A large backup was whole, and could not be restored

**`restore` sent the whole index in one request, which a host refuses at two million fields: 2,200 clusters with many labels, or 75,000 with none.
It now sends pages, each of which answers for one range of ids. This is L02 of fc7e6b33's list.**

**Found by** a tester of the operator's tools (a model).

**Fix.** The host must know that it has no cluster but the backup's, which seemed to need every id at once. With the ids in order, each page checks the fleet's clusters in its own range, and the host keeps no state.
A page reads the cold clusters of its range too. The host used to refuse if any cluster was cold, which was right only because the one request had thawed all of the backup's.
Only the last page marks the restore as begun, so a refusal leaves the fleet as it was.

**The same mistake elsewhere.** These were found by reading.

| where | what happened | now |
|---|---|---|
| The end of a restore | It listed every id in one request. | It lists 1,024 at a time. |
| An index of over 2 GiB | Protobuf would give an empty one, which would replace the last. | The backup is refused. This has no test. |
| Python's `list` | It took a reply of 256 MiB at most. | It has no limit of its own. The reply is still one message, of 2 GiB at most. This has no test. |
| A host's load of the tree, and a list of cold clusters | They read pages at one revision, which was compacted after 10 to 20 s, or 1 s in a tight etcd. A longer read failed every time. | A read that lasts over 200 ms holds its revision. |
| The same pages | They had 10,000 records of any size, and 10 s to come. | They begin at 1,000, follow the records' size, and shrink after a failure. |

**Cost.** A long read writes a lease and a key every 5 s, and keeps etcd's history for up to 20 s after its end. A load of 10,000 records takes four reads in place of two.

**Tests.** `test_large_backups.py`: `no_one_request_could_hold`. `has_gone_cold` guards what pages could have broken, and passed before too. `paged_read_test.cc`: `OutlastsSeveralCompactions`.

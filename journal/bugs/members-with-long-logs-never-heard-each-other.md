# Members with long logs never heard each other

**Each answer to the roll call read the member's whole log, and took longer than its caller waits (H03). A process now reads each finished file once.
A member that runs but is slow is said to be slow, with no advice to empty its folder.**

**How it showed.** A tester of durability (a model) made logs of 2.2 GB by labelling 512 clusters 3,400 times, and cut the power. All three members ran, and each said for 150 s that the others did not answer, and that they could be given empty folders.

**Cause.** `ReadEtcdLog` took about 2.5 s for each GB, and a caller waits 5 s. Answers that had been given up went on running. Copying entries read the whole log for each MiB, at both ends.

**Fix.** [etcd_log_file.h](../../src/etcd_supervisor/etcd_log_file.h) keeps an outline of each file, which has its records without their requests. It is used while the file's inode, size and ctime are unchanged.
The last file is read afresh for each answer, so that a disk that fails is still noticed. The outlines are dropped after any damage, and after an etcd has ended as it started.
Entries are copied from their places in the outline, and appended in batches that double.

The caller tells a slow member from an absent one by whether its new connection finished the handshake.

| option | verdict |
|---|---|
| A longer timeout. | No. Some log is always longer, and a dead member would cost that time in every roll call. |
| Keep the log's summary, and read only what was appended. | No. etcd removes old files and the supervisor rewrites torn ends, and each would need a rule. Outlines are replayed by the code that there was. |
| Bound the log in bytes. | Not done. It needs a change to etcd's server, and logs that exist would still have to be read. |

**Tests.** `etcd_log_file_test.cc` counts the bytes that are read. `test_slow_members.py` has a member whose read never ends. With the logs of 2.2 GB, the fleet served 32 s after the power cut (n = 1, one core for each member, on a busy machine).

**Cost.** A supervisor reads each finished file once in the background, within 5 s of its end. Damage that a disk does to such a file later is found only when etcd meets it.

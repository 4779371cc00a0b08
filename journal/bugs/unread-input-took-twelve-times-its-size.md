# Unread input took twelve times its size

**Root in a guest could ask for a command's input a byte at a time and read none, and the host then needed 12 times its size or more to save or hash the cluster.
From machine version 5 such input comes in whole frames. K37 of ee228749's list.**

**Found by** a developer, and listed in the known issues.

**Cause.** Each grant of credit was answered with a frame, however small. The queue is compressed in memory, but a cut holds its plain bytes.

**Fix.** Once 1 MiB waits unread, any grant counts as at least 32 KiB, which is the least that the real agent gives. A guest can see that, so earlier versions keep the old rule.
Saving the queue compressed would have changed digests, and made them depend on zstd's release.

**Cost.** None with the real agent.

**What remains.** Clusters of versions 2 to 4.

**Test.** `test_open_result_limits.py`: `is_saved_in_a_few_times_its_size`.

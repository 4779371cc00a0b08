# A test deleted the checkpoint that it meant to spare

`test_last_copies.py: loses_a_spilled_page` ended in `DataLoss` in 7 of 12 runs on a busy machine. The host was right.

- **Found by** CI.
- **Cause.** The test deletes every pack that is newer than the checkpoint, to lose the spilled pages. A collection meanwhile joined eight of the older packs into a new one, which went too. That had happened in each of the three failures in which it was counted.
- **Fix.** The test turns collection off, and asserts that the spared packs are there. Its other assertions are as they were.
- **Cost.** None. Only a test changed.

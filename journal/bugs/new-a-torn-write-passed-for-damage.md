# A torn write in etcd's log passed for damage

**Fixed. It came with, or was missed by, the first fix of [L17](l17-a-damaged-log-looks-short.md), whose entry has the details and the cost.**

- **How it showed.** A write that a power cut tore just before its last byte kept the fleet down.
- **The cause.** Many records end in a byte with one bit set, so one flipped bit seemed to explain the record.
- **The fix.** A bit that is missing from a blank sector counts as torn.
- **The test.** `etcd_log_test.cc: AWriteThatLacksOnlyItsLastBit`.

Found by a developer or a tester of the first fixes; which of them was not recorded.

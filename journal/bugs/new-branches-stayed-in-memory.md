# A paused cluster kept 4 MiB of branches in memory

**Fixed. It came with, or was missed by, the first fix of [B01](b01-account-loses-spilled-bytes.md), whose entry has the details and the cost.**

- **How it showed.** `test_pressure.py: gives_up_its_memory` was over its bound in 2 runs of 8.
- **The cause.** A branch stayed for as long as any of its children had another reference, spilled or not.
- **The fix.** It is in that entry.
- **The test.** That test.

Found by the project's own tests.

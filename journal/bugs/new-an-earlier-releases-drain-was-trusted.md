# A drain that an earlier release had only begun counted as finished

**Fixed. It came with, or was missed by, the first fix of [L05](l05-drain-of-a-killed-host.md), whose entry has the details and the cost.**

- **How it showed.** After an upgrade, the retry of a drain that had been cut short succeeded at once.
- **The cause.** Earlier releases write the same empty mark when a drain begins that the first fix wrote when it ended.
- **The fix.** Only the value `finished` counts, and that follows a count of copies.
- **The test.** `test_draining.py: an_earlier_release_began`.

Found by a developer or a tester of the first fixes; which of them was not recorded.

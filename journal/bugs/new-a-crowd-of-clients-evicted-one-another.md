# A crowd of real clients evicted one another

**Fixed. It came with, or was missed by, the first fix of [S01](s01-strangers-deafen-a-listener.md), whose entry has the details and the cost.**

- **How it showed.** Of 1,000 clients that met a host after a pause, 4 were served in a minute.
- **The cause.** Beyond 512, a connection that had made no call in half a second was closed, and a busy client needs longer.
- **The fix.** Nobody is closed in the first 10 s of a rush, and each first call prolongs that.
- **The test.** `test_strangers.py: a_crowd_is_given`.

Found by a developer or a tester of the first fixes; which of them was not recorded.

# A sound host that was killed often stayed away

**Fixed. It came with, or was missed by, the first fix of [H07](h07-a-host-that-fails-at-each-start.md), whose entry has the details and the cost.**

- **How it showed.** In `test_moves.py`, a host that was killed ten times in quick succession lost its cluster to another.
- **The cause.** Every short life counted as a failure to start.
- **The fix.** A process that has answered for one of its own clusters clears the count.
- **The test.** `test_starts_and_stops.py: is_not_kept_away`.

Found by the project's own tests.

# Looks and scores were shared beyond their digest

**A look's fork reached its episode's served origin, and siblings were given its answer. A served episode got the score of one that was not, and two users got each other's looks.
Work is now shared only where the digest says everything.**

**Who found it.** A tester of the clients (a model).

**The cause.** Every fork joins its parent's `serve` blocks. No digest covers who serves a cluster, or whose recordings it downloads from.

**The fix.** A look's fork joins no block, as the manual says. An episode that is being served neither gives nor takes a score. Each fleet's folder, which stands for a fleet and a user, has siblings of its own.

**What it costs.** Served siblings with equal digests are each judged.

**The tests.** The last two of `test_sharing_corners.py`.

# Hosts that left together took every copy

**Three of nine hosts got SIGTERM, handed their clusters over and exited with 0. `coppice check` then found an object with no copy.
A host now leaves each of its objects on hosts that stay, before it exits.**

**Found by** a model that staged a spot notice, in one try of four.

**Cause.** A hand-over moved clusters, and counted on the other two copies of whatever was stored. Copies go to a host's neighbours by name, and neighbours tend to leave together.

**Fix.** `Replicator::LeaveCopiesBehind`, which [`Leaver`](../../src/host/blobs/leaver.h) has since replaced, counts only hosts that say, after looking, that they have not been told to stop. It aims for two copies, so a host that leaves alone copies nothing.

The new copies are the fourth and fifth, so the host that looks after the object would have dropped them as surplus. A host that has been asked by one that is leaving therefore drops nothing while that one lives.

**What else we considered.** Draining the host would have used the existing count. But a drain is recorded and outlasts a restart, and the last hosts of a fleet cannot be drained.

**Test.** `test_handover.py: leave_together` and `exits_with_1`.

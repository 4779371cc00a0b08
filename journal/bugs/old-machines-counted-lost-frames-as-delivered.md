# Old machines counted lost frames as delivered

**In machine versions 2 to 4, `links` counted a frame of over 1,518 bytes as delivered, though its receiver never had it.
It now counts as dropped.
No cut or digest changes.**

**Found by** the model that fixed [the frames themselves](jumbo-frames-vanished.md) in version 5.

**Cause.** The counts are in a cut's files and fingerprint, which must stay as earlier releases computed them.

**Fix.** The engine reports such frames as outputs. The host sums them in the cluster's task log, which a replay rebuilds, a checkpoint saves and a fork inherits, and corrects the answer of `links`.
A new field in the cut would have changed the digests of stored clusters.

**Cost.** An event for each window in which such a frame is lost.

**What remains.** An export has no task log, and an earlier release's checkpoint has no sum. So frames from before either still count as delivered.

**Test.** `test_injected_faults.py`: `counted_as_delivered` and `stay_dropped`.

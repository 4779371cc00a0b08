# An upload that was refused had changed its cluster

**A transfer of 16 MiB or more that raised `DiskFull` had replaced some files, and had set a stepped cluster apart from its siblings.
It is now refused before it begins, or else waits for room.**

**Found by** a model that tested the core against its promises.

**Cause.** Such a transfer is a start and many pieces, and one piece's refusal was passed on as the whole call's.

**Fix.** On a stepped cluster, an upload does not start if the disk is full. Once a transfer or an attached command has changed its cluster, a piece that finds no room is `Unavailable`.
The client sends the same piece again, so siblings stay alike if room comes. If none does, that error leaves the outcome open.

**Cost.** An upload that fills the disk fails only when the client's patience ends.

**Test.** `test_large_inputs.py`: `refused_before_it_begins` and `waits_for_room`.

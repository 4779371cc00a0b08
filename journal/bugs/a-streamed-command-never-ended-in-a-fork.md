# A streamed command never ended in a fork

**A command of `coppice exec` on a live cluster stopped for good, after 512 KiB of output, in every fork that was cut while it ran.
It kept its locks, while the parent finished.
A fork now lets it write without limit, and drops the output.**

**Found by** a model that checked clients' records against the promises.

**Cause.** A stream may write only as much as its reader has granted, and in a fork nobody has a handle on an attached one.

**Fix.** A fork is given one endless grant for each such command. It is an input, so no machine version changes, and it enters at the instant of the cut, so siblings stay alike.
The engine holds it back until the fork's first input or tick, since the grant is in the digest, and a new fork must equal its parent.
A command that waits for its input still waits: an end of input would make half an upload look whole. A read of a file stays blocked, which affects no other process.
A model that tested the fix found that an import still stopped, so an export now lists these commands beside its listeners.

**Cost.** One more line in such a fork's history. An earlier release refuses such an export.

**Test.** `test_guest_corners.py`: `runs_to_its_end_in_forks`.

# Hosts exited with 0 and took the only copies

**Exit code 0 said that a host's disk may go, and four paths gave it without proof (L03, L04, L05, K04). Confirmed data was lost on three of them.
One function now gives the code, a host records that it is leaving, and it counts its copies after it has stopped taking any.**

**Found by** testers of the fleet, of the clients' record and of the operator's tools (models). K04 was admitted in the manual.

**How it showed, and why.**

| | what happened | cause |
|---|---|---|
| L03 | Three hosts had SIGTERM. A `write` that was confirmed meanwhile went to two of them, and they exited with 0. | A host counted once, and then took copies for as long as it waited for other leavers. Writers, repairs and drains did not know that it was leaving. |
| L04 | Hosts that were waiting for etcd exited with 0 at SIGTERM, with every copy of a cluster. | Seven waits before the host joins each had their own `Exit(EXIT_SUCCESS)`. |
| L05 | Three hosts of six were paused. The other three logged "no other host stays", and exited with 0. | Staying was inferred from leases. |
| K04 | The code was 0 with one copy left behind, or none. | It also meant "the stop was clean". |

**Fix.** [The decision](../proving-that-a-disk-may-go.md) has the design.

- `ExitAfterSignal` is the only way to 0, and its default is that the disk is needed, which is exit code 3.
- `tree/leaving/NAME` records the SIGTERM. `holders::Stays` reads it, and checkpoints, repairs, drains and stops all count by that.
- `Leaver::Finish` closes the store, and counts what is named or claimed.

**The same mistake elsewhere.** A drain counted copies on leavers. A checkpoint could be recorded after its holder's count. A host that had rescued a cluster to its own disk exited with 0.
A staying host that restarted forgot who was leaving, and could drop the copies that it had been left.

**Tests.** `test_leaving.py`, and `model/leaving.pml` with seven planted bugs. The rescue has no test of its own.

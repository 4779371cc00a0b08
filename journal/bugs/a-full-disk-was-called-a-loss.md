# A full disk was called a loss, and a neighbour's an outage

**Copies that added up to a whole one were `DataLoss` while no disk had room to join them. Another host's full disk made large inputs `Unavailable`.
A search now answers found, absent or unknown, and only absent is a loss. W05 of ee228749's list.**

**Found by** a model that reviewed the design, and shown by one that tested storage.

**Causes.** Absence was the default, and each kind of doubt had to be remembered.

| what happened | was taken for |
|---|---|
| The pull that joins copies met a full disk. | This host's own `DataLoss`. |
| Another thread's failed write dropped pages that had just arrived. | Pages that no host has, so a running cluster was replayed. |
| A living host did not answer a fetch. | A host that lacks the page. |
| A holder's disk was full. | An outage, so the client asked again for two minutes. |

**Fix.** `Presence` makes an absence only of `DataLoss`. A blob is absent only if this very caller asked every living host for it, and each said no. That replaces a counter of doubtful replies that the whole host shared.
If only full disks leave an object short of copies, the request is `DiskFull`, once those hosts have collected their garbage. [DELETING.md](../../src/host/DELETING.md) lists what each deletion needs.

A running machine still does not wait for a silent host. Its cluster is replayed, which costs only time.

**Cost.** A caller that waited for another's failed fetch asks once more itself.

**Tests.** `test_last_copies.py`: `copies_that_add_up`. `test_large_inputs.py`: `a_neighbours_full_disk`. The second and third rows have no test of their own.

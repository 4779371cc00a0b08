# Quick forks starved a neighbour's checkpoints

**A client that forked and pruned a costly parent every second stopped all checkpoints on its host, until a neighbour filled its share of etcd and was refused.
Forks' cuts and clusters now take turns.**

**Found by** a model that tested the core against its promises.

**Cause.** No cluster was checkpointed while any fork's cut waited for its second, and each new cut replaced the last before that was over.

**Fix.** A waiting cut only sets aside the replay cost of its own parent and siblings.

**Cost.** Another cluster's checkpoint may now run, in the background, during a group's first second.

**Test.** `test_copies.py`: `short_lived_forks`.

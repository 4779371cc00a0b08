# A repair traded two good copies for one

**A host that met damage while its peers were out of reach recorded a checkpoint with one copy, on the faulty disk, and the history that two sound hosts held was then collected.
That history now stays until the checkpoint has all its copies. This came with the fix of L04 of ee228749's list.**

**Found by** a model that checked clients' records against the promises.

**How it showed.** One bit flipped during a cut. After a fork, a `keep` and a prune, the faulty disk died, and the protected winners were `DataLoss`.

**Cause.** The host cannot tell whether silent peers have the data, so it must save its memory. But the collector took that checkpoint for as good as any.

**Fix.** Such a checkpoint is marked `is_short_of_copies`, and `Needs` also keeps what leads to it. A recovery goes round it if it is lost. Its host makes the other copies when it can, and clears the mark.
Recording none until the peers answer would have lost the cluster at a stop, if they had never had the data.

**Cost.** A look at the journal's checkpoints every 2 s, and a longer history while copies are short.

**What remains.** Damage in a checkpoint's list of results [was mended later](a-repair-overwrote-a-checkpoints-results.md). A pruned cluster's mark stays if its host never returns, which only keeps history.

**Test.** `test_last_copies.py`: `with_one_copy_replaces_no_history`.

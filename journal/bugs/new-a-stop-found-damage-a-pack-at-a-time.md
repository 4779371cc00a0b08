# A clean stop failed because its checkpoint found damage one pack at a time

**A checkpoint that meets damage now has the store find all of it before the next attempt.** Found by the project's own tests.

**How it showed.** A bit was flipped in each pack of a lone host's spilled pages, and the cluster was recomputed. `coppice down`, less than a second later, failed with "the checkpoint cannot be read back".
Nothing was lost. `test_store_damage.py: recomputed_by_replay` failed so by chance, when the stop came before the background repair.

**The cause.** A save takes the store's word for what it has, and a lone host then reads the checkpoint back. That stops at the first damaged pack, and came before the scrub. There were more such packs than the eight attempts.

**The fix.** `Checkpointer::TakeDespiteDamage` scrubs after an attempt that damage has spoilt, so the next one writes all of those pages again.

**The test.** `test_store_damage.py: however_many_packs`, which holds the repair back. It failed in four runs of four without the fix.

**What it costs.** Nothing more: the attempt that succeeded had to wait for that scrub anyway.

# `doctor` passed a store that had gone

**A running host's `store/` was deleted, and `check` failed to list it.
`doctor` went on saying that every checkpoint had its copies, so the other disk was replaced, and a cluster lost.
A check now reads the packs that it knows of, even if it cannot list their folder.**

**Found by** a model that tested the operator's tools.

**Cause.** The scrub returned at the failed listing, and so noted no damage.

**Fix.** It reports that failure after it has read the packs.

**Cost.** Such a scrub takes as long as any other.

**Test.** `test_last_copies.py`: `whose_folder_has_gone`.

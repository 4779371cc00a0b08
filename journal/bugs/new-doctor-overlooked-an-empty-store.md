# `doctor` was content with a lone host that had lost its store

**A lone host whose store starts empty owes a repair of all that the journal names, so `doctor` reports a problem.**

**How it showed.** Found by the tester of operations. The only host started while its disk was not mounted. Every cluster was `DataLoss`, and `doctor` exited with 0, and said that every checkpoint had its copies.

**The cause.** The [look at the start](l10-pack-unseen-at-start.md) passed over an empty store, which has no pack to pin, before it noted what was missing. A lone host counts no copies either.

**The test.** `test_repairs.py: without_its_store`.

**What it costs.** Nothing. The problem shows from the first collection on.

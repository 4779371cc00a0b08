# An earlier undo stopped a drain's retry

**A new drain was refused as "undone meanwhile" if its first attempt failed, and an undo had come up to 10 s before it.
It now goes on.**

**Found by** a model that checked a record of clients' calls against the promises. The fix that keeps a repeated drain undone had caused it.

**Cause.** The host compares the last undo with the revision at which the drain was first sent, and the Python client's may be 10 s old.

**Fix.** It asks for the latest revision before each drain or undo.

**Cost.** One more call for each.

**Test.** `test_late_repeats.py: undo_before_a_drain`.

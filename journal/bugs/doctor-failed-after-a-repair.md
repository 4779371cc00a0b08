# `doctor` failed for good after a repair

**After `check` had repaired a flipped byte, `doctor` failed until the host restarted.
Its advice, to run `check`, changed nothing.
Damage that has been repaired is now a warning.**

**Found by** a model that tested the operator's tools.

**Cause.** It went by a count of all the damage since the host started.

**Fix.** It is a problem only while a damaged pack has not been written off.

**Cost.** None.

**Test.** `test_last_copies.py`: `that_has_been_repaired`.

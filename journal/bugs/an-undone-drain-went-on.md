# A drain that was undone went on emptying its host

**After `drain --undo`, a drain that was under way still moved every cluster, even those placed there since.
It now stops at once, and says that it was undone.**

**Found by** a model that tested the operator's tools.

**Cause.** Only the last step of a drain looked at whether the host was still drained.

**Fix.** That is now part of what makes each of its moves still wanted.

**Cost.** None.

**Test.** `test_draining.py`: `that_is_undone_moves_nothing_more`.

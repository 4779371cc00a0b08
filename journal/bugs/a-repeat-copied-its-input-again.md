# A repeat needed its input to be copied again

**While a link between two hosts was cut, a repeat of an answered command with a large input was `Unavailable`.
A repeat now stores and copies nothing.**

**Found by** a model that tested the core against its promises.

**Cause.** `Recorder::Give` replicated every large input before it passed over those that the cluster had been given.

**Fix.** It passes over them first.

**Cost.** None.

**Test.** `test_large_inputs.py`: `a_repeat_is_answered`.

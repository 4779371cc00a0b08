# No limit ended a vector's episodes at once

**`gymnasium.make_vec(..., max_episode_steps=-1)` truncated each episode at its first step. It now acts as `make` does.**

**Found by.** A model that tested the clients.

**Cause.** `make` takes -1 as no limit, and keeps it from the environment. `make_vec` passes it on, and we took it for a number of steps.

**Fix.** -1 is the same as none.

**Cost.** None.

**Test.** `test_gymnasium.py`, `own_step_limit`.

# In machine version 2, a fork of the past forgot a frozen agent

**A fork of the present raised `AgentDown` for a command that timed out in a later fork of the same moment.
The host now remembers how the count of a stall has changed.
It gives a fork of the past the count of that moment.**

**Found by** the model that fixed [forks of the present](a-fork-forgot-a-frozen-agent.md).

**Cause.** The count is outside the cut, and a replay does not keep it.

**Fix.** `LoadedCluster::StallsAt`, from the last 1,024 changes.

**Cost.** Some tens of bytes for each change, in version 2 only.

**What remains.** That memory ends at a move or a recovery. Counting during the replay would not do, since no checkpoint has a count to start from. An import and a restore also start afresh.

**Test.** `test_agent_down.py`: `so_does_another_copy`. Its import is expected to fail.

# The judge kept a stale ARP entry

**A repair that moved a service's address to another machine earned 0, if the task's set-up had reached that address from the judge's machine.
The judge went on sending to the old machine.
It now empties its ARP cache whenever it is connected.**

**Found by** a model that tested clients and connectors.

**Cause.** The judge drops every frame during an episode, so it hears no announcement. The flush was dropped when [filters replaced a downed interface](a-loss-lifted-a-partition-for-the-judge.md).

**Fix.** The flush is back. Doing it once, at the disconnection, would have left out the episodes that are already stored.

**Cost.** 0.6 guest ms in a score.

**Test.** `test_reward_corners.py`, `an_address_that_has_moved`.

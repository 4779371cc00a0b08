# A failure of the fleet or of the model's provider was scored

**Each connector had its own idea of what to score, and each missed a way to fail.** R02, and a part of K22, of ee228749's list.

**Found by.** A model that tested the connectors.

**How it showed.** A right answer earned 0, with no error:

| connector | cause | fix |
|---|---|---|
| `coppice eval` | An error inside a 200 was read as an empty reply. | It is tried again, and then has no reward. |
| verifiers | A refused first request ends a trace cleanly. The score came after the trace had closed. | An episode needs a turn. It is scored inside its trace, which is dropped if it has no reward. |
| TRL | A row is left out only if every reward function gives None. | The adapter blanks the row in the trainer's table of rewards. |
| Inspect | A wait for the fleet counted as working time, and the scorer knew of no outage or swallowed error. | Tools suspend that limit. The scorer asks the sample's `Attempt`. |
| Harbor | A separate verifier has a new Environment. A timeout is graded, whatever used up the time. | A trial's Environments share its `Attempt`, which sees how the agent's phase ended. |

**Cause.** No one place said who owns an ending.

**Fix.** [endings.py](../../python/coppice/rl/endings.py) does. [The design](../who-owns-an-ending.md) has the options.

**Cost.** One `status` call a second for each sample or trial.

**What remains.** `vf-run` and Harbor print means in which an episode with no reward counts as 0. A scorer of the user's own in Inspect does not know of an outage. A host that leaves a cluster over half of its time is taken as healthy.

**Test.** `test_endings.py`, `test_adapters.py: agents_faults` and `trl_trains`, `test_harbor.py`, and `test_fleet_failures_in_training.py: short_of_a_core`.

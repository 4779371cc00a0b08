# Harbor left a failed step out of the mean

**In a task with steps, a trial earned the mean of the steps before one that failed. So 0.5 became 1 if the cluster was lost, or if the agent made the next step's `setup.sh` fail.
An agent could also void its trial by blocking that step's files. Such a step now earns 0 if the agent spoilt it, and otherwise the trial has no reward.**

**Found by.** A model that tested the clients.

**Cause.** Harbor keeps an error on its step, stops there, and averages the steps that have a result. The adapter watched only the verifier, whereas a step is prepared in the container that the agent has had.

**Fix.** [The adapter](../../python/coppice/adapters/harbor_verification.py) also wraps the method that runs a step. If a later step cannot be prepared, and [a control](../../python/coppice/adapters/harbor_controls.py) gets a reward for it, it earns 0 and the trial goes on.
So it does after a step that earned 0, whose answer it may need. A first version voided those wrong answers if the task had no solution, as a model that tried to break it showed.
A control ignores `min_reward`, which would stop it before the step in question.
Any other step without a reward fails the trial, unless Harbor itself already calls its reward invalid.

**Cost.** One more private method of Harbor's is wrapped. Nothing changes for a trial whose steps all get rewards.

**Test.** `test_harbor.py`, `every_step` and `next_one_needs`.

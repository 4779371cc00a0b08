# A restored episode was paid for an action that it did not list

**A backup during an action, once restored and attached, had the action's effect and not its step.** R06 of ee228749's list.

**Found by.** A model that tested ee228749.

**Cause.** `attach` found unfinished actions in the history, and a restored cluster has none.

**Fix.** Each action first writes its number on the judge's machine, and `attach` refuses if that step was never recorded and there is no past to go back to. Recording the count of inputs was rejected, since the digest would then depend on it. Comparing clocks would miss an action of a few milliseconds.

**Cost.** One more write to a guest for each action.

**What remains.** Inputs that are not steps, such as `episode.cluster.exec`, go unnoticed after a restore. So do actions in backups made before this fix.

**Test.** `test_episodes.py: saved_during_an_action`.

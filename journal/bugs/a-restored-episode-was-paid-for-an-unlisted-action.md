# A restored episode was paid for an action that it did not list

**A backup during an action, once restored and attached, had the action's effect and not its step.** R06 of ee228749's list.

**Found by.** A model that tested ee228749.

**Cause.** `attach` found unfinished actions in the history, and a restored cluster has none.

**Fix.** Each action first writes its number on the judge's machine, and `attach` refuses if that step was never recorded and there is no past to go back to. Recording the count of inputs was rejected, since the digest would then depend on it. Comparing clocks would miss an action of a few milliseconds.

**Cost.** One more write to a guest for each action.

**What remains.** Inputs that are not steps, such as `episode.cluster.exec`, go unnoticed after a restore. So do actions in backups made before this fix.
We tried again, by keeping the count of inputs outside the guest. But an import counts from 0, and has no labels. The state alone cannot show it either: a fault takes no time, and a write less than a tick of the judge's clock.
So exports and backups would have to keep their last input. In an export that would break the promise that equal digests mean equal exports, since a `heal` with nothing to heal changes no state. A backup could keep it, which has not been tried. `test_episodes.py: after_another_input` is expected to fail.

**Test.** `test_episodes.py: saved_during_an_action`.

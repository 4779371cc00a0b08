# A refused advance spoilt its repeat

**A group's advance with a chosen id was refused, and its members were paused and resumed.
Its repeat then raised `Paused`, though nothing was paused.
A refusal now clears what made it so.**

**Found by** a model that checked clients' records against the promises.

**Cause.** The id's claim records how often each member has been paused, before the request is judged, and outlived the refusal.

**Fix.** Once every owner has refused, the counts are taken out of the claim, and a repeat fills them in again.

**Cost.** One more write for such a refusal, and one for its repeat.

**Test.** `test_group_calls.py`: `before_its_repeat`.

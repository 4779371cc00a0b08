# A killed service met a goal, and then came back

**The first form of the fix for R05 paid a task whose goal held only while something that was to be kept had been killed.
Once that has recovered, the judge now looks at the goals again.** No release had this bug.

**Found by** a model that tried to break the fixes to rewards. Its other seven finds are in the [known issues](../../docs/known-issues.md#rewards).

**The cause.** A `keep` probe was given time to recover, after the goals had been looked at for the last time.

**The cost.** One more look at the goals, if something had to recover.

**The test.** The first case of `test_reward_corners.py`.

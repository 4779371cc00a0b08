# Half a repair was not given its forty seconds

**A brief outage just after `done` was forgiven if both faults of a hard task were mended, and cost one repair its 0.5.
The watch now starts again in both cases.** R05 of ee228749's list.

**Who found it.** A model that tested rewards.

**The cause.** A score with an unmet goal had a watch of its own, outside the loop that settles.

**The fix.** There is one watch, in that loop. A task's `stuck` no longer ends the looking after a lapse, but only at a look that finds a goal unmet.

**What it costs.** Nothing, without a lapse.

**The test.** `test_judgement.py`, `one_goal_of_two`.

# How much of a reward is noise

Group methods learn from the differences between siblings' rewards. If siblings that do the same thing are paid
differently, that difference is learned as well. `examples/reward_spread.py` measures it: 48 siblings roll back
a bad deploy with the same five actions, and pause for a random time before each. Both clocks get the same pauses.

| pauses | agent waits | clock | reward | end states | transcripts | live pace |
|---|---|---|---|---|---|---|
| 0 to 3 s | 2 s | stepped | 0.00 ± 0 | 1 | 1 | |
| | | live | 0.00 ± 0.03 | 48 | 8 | 0.22 |
| 0 to 5 s | 7 s | stepped | 0.40 ± 0 | 1 | 1 | |
| | | live | 0.61 ± 0.14 | 48 | 24 | 0.36 |
| the same, on a busier host | | stepped | 0.40 ± 0 | 1 | 1 | |
| | | live | 0.42 ± 0.06 | 48 | 12 | 0.14 |

The first design showed little. We had guessed that a replica would be back within 2 s, but the first takes 3.3 s,
so all but one sibling sat on the floor, where a spread of zero proves nothing. We moved the agent's `sleep`
to the middle of the rollback, and lengthened the pauses. The plot is of the second run. Its live rewards were 0.4
eleven times, 0.6 twenty-four times and 0.8 thirteen times, and rise with the time spent thinking: a trainer would
teach this agent to dawdle. That is also why the live mean is the higher one.

Two things should temper this. The runs shared 24 cores with other work, so live guests ran at a fraction of wall
pace. On a quiet host the same pauses would pass more guest time, and the figures would differ; that a live reward
depends on the host's load is part of the point. And the reward here is chosen to be sensitive: it counts replicas
at the instant that the agent stops. The bundled tasks let the cluster settle first, which should hide most of this
from the reward, though not from what the agent sees along the way.

So `coppice.rl` is stepped by default. The price is that nothing happens while the agent thinks, and an agent that
wants to see a repair take effect must `sleep`. `rollout(clock="live")` is there for those who want the race.

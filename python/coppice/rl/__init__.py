"""Training agents to operate clusters: tasks with rewards, group rollouts and beam search.

    def policy(episode: rl.Episode) -> str:
        return ask_a_model(episode.transcript())      # such as "m3: df -h", or "done"

    with coppice.connect() as fleet, rl.start(fleet, "bad-deploy") as start:
        group = rl.rollout(start, policy, n=48)
        learn(group, group.advantages())

Clocks are stepped, so a reward depends on the actions alone. `coppice.rl.gym` has the same for
Gymnasium.
"""

from .actions import DONE, Step
from .episode import Episode, start
from .search import Rollouts, beam_search, rollout
from .swarm import TASKS
from .task import Score, Task, all_of, output, succeeds

__all__ = [
    "DONE",
    "TASKS",
    "Episode",
    "Rollouts",
    "Score",
    "Step",
    "Task",
    "all_of",
    "beam_search",
    "output",
    "rollout",
    "start",
    "succeeds",
]

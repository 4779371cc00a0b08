"""Training agents to operate clusters: tasks with rewards, group rollouts and beam search.

    def policy(episode: rl.Episode) -> rl.Step:
        return episode.reply(ask_a_model(episode.transcript()))   # such as "m3: df -h", or "done"

    with coppice.connect() as fleet, rl.start(fleet, "bad-deploy") as start:
        group = rl.rollout(start, policy, n=48)
        learn(group, group.advantages())

Clocks are stepped, so a reward depends on the actions alone. `coppice.rl.aio` has the same for
asyncio, and `coppice.rl.gym` for Gymnasium.
"""

from . import aio as aio  # noqa: F401
from .access import Access
from .actions import DONE, FormatError, Step
from .episode import Episode, EpisodeVoid, attach, start
from .generated import KINDS, draw
from .handles import secret_random
from .judge_machine import JUDGE
from .replies import parse_reply
from .search import Rollouts, beam_search, rollout
from .sharing import Shared
from .swarm import TASKS
from .task import Goal, Score, Task, all_of, answer, graded, output, succeeds
from .task_checks import ScoreCost, TaskCheck, check
from .tools import TOOLS
from .trajectories import ReplayDiffers, replay, trajectory

__all__ = [
    "DONE",
    "JUDGE",
    "KINDS",
    "TASKS",
    "TOOLS",
    "Access",
    "Episode",
    "EpisodeVoid",
    "FormatError",
    "Goal",
    "ReplayDiffers",
    "Rollouts",
    "Score",
    "ScoreCost",
    "Shared",
    "Step",
    "Task",
    "TaskCheck",
    "all_of",
    "answer",
    "attach",
    "beam_search",
    "check",
    "draw",
    "graded",
    "output",
    "parse_reply",
    "replay",
    "rollout",
    "secret_random",
    "start",
    "succeeds",
    "trajectory",
]

"""Inspect's task `coppice/repair`, with its tools and scorer. Epochs are exact siblings.

    inspect eval coppice/repair --model openai/NAME -T split=test -T n=50 --epochs 4
"""

from collections.abc import Sequence
from typing import Any

import anyio
from inspect_ai import Task, task
from inspect_ai.dataset import Sample
from inspect_ai.scorer import Score, Scorer, Target, mean, scorer, stderr
from inspect_ai.solver import TaskState, generate, use_tools
from inspect_ai.tool import ToolDef, ToolParams
from inspect_ai.util import sandbox

from .. import errors, rl
from ..rl.actions import NO_OUTPUT
from ..rl.catalog import find_task
from ..rl.source import DEFAULT_MAX_STEPS, task_names
from .failures import call
from .inspect_sandbox import CoppiceSandbox

_HOW_TO_ACT = (
    "Use the tools. Time stands still between their calls. When you are done, answer without one."
)


@task
def repair(
    n: int = 100,
    split: str = "test",
    seed: int = 0,
    level: str | None = None,
    names: Sequence[str] = (),
    max_steps: int = DEFAULT_MAX_STEPS,
    environment: str = "swarm",
) -> Task:
    """n generated tasks from `seed` on, or else those with these `names`."""
    chosen = task_names(n, split, seed, level, names, environment)
    return Task(
        dataset=[_sample(find_task(name)) for name in chosen],
        solver=[use_tools(tools()), generate()],
        scorer=judge(),
        sandbox="coppice",
        message_limit=2 * max_steps + 1,
    )


def _sample(chosen: rl.Task) -> Sample:
    metadata = {"task": chosen.name, "clock": "stepped", "level": chosen.level}
    return Sample(f"{chosen.prompt}\n\n{_HOW_TO_ACT}", id=chosen.name, metadata=metadata)


def tools() -> list[ToolDef]:
    """`rl.TOOLS`, but for `done`, on the sample's episode."""
    return [_tool(**each["function"]) for each in rl.TOOLS if each["function"]["name"] != "done"]


def _tool(name: str, description: str, parameters: dict[str, Any]) -> ToolDef:
    async def execute(**kwargs: Any) -> str:
        episode = _episode()
        # A limit that ended the sample in the middle of an action would leave it with no score.
        with anyio.CancelScope(shield=True):
            step = await call(lambda: episode.call(name, kwargs))
        return step.observation or NO_OUTPUT

    described = {
        key: {"description": key, **schema} for key, schema in parameters["properties"].items()
    }
    schema = ToolParams(properties=described, required=parameters.get("required", []))
    return ToolDef(execute, name, description, schema, parallel=False)


@scorer(metrics=[mean(), stderr()])
def judge() -> Scorer:
    """The reward of the sample's episode, whichever solver has acted on its machines."""

    async def score(state: TaskState, target: Target) -> Score:
        found = await call(_episode().score)
        reasons = {"goals": dict(found.goals), "damage": list(found.damage)}
        return Score(value=found.reward, explanation=str(found), metadata=reasons)

    return score


def _episode() -> rl.Episode:
    if not (episode := sandbox().as_type(CoppiceSandbox).episode):
        raise errors.InvalidRequest("this sample has no episode. Name a `task` in its metadata.")
    return episode

"""Inspect's task `coppice/repair`, with its tools and scorer. Epochs are exact siblings.

    inspect eval coppice/repair --model openai/NAME -T split=test -T n=50 --epochs 4
"""

from collections.abc import Sequence
from typing import Any

import anyio
from inspect_ai import Task, task
from inspect_ai.dataset import Sample
from inspect_ai.model import execute_tools, get_model
from inspect_ai.scorer import Score, Scorer, Target, mean, scorer, stderr
from inspect_ai.solver import Generate, Solver, TaskState, solver, use_tools
from inspect_ai.tool import ToolDef, ToolParams
from inspect_ai.util import sample_limits, sandbox, suspend_working_limit

from .. import errors, rl
from ..rl import endings
from ..rl.actions import NO_OUTPUT
from ..rl.catalog import find_task
from ..rl.source import DEFAULT_MAX_STEPS, task_names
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
        solver=[use_tools(tools()), _play(max_steps)],
        scorer=judge(),
        sandbox="coppice",
        message_limit=2 * max_steps + 1,
    )


def _sample(chosen: rl.Task) -> Sample:
    metadata = {"task": chosen.name, "clock": "stepped", "level": chosen.level}
    return Sample(f"{chosen.prompt}\n\n{_HOW_TO_ACT}", id=chosen.name, metadata=metadata)


@solver(name="play")
def _play(max_steps: int) -> Solver:
    """Like Inspect's `generate`, but each tool call is a step, even one that is malformed."""

    async def solve(state: TaskState, generate: Generate) -> TaskState:
        steps_left = max_steps
        reasons_known: list[bool] = []
        while steps_left > 0 and await _take_turn(state, generate, len(reasons_known)):
            reasons_known.append(state.output.stop_reason != "unknown")
            if not (calls := (state.output.message.tool_calls or [])[:steps_left]):
                endings.require_a_whole_reply(state.output.completion, reasons_known)
                break
            steps_left -= len(calls)
            allowed = state.output.message.model_copy(update={"tool_calls": calls})
            results, _ = await execute_tools([*state.messages[:-1], allowed], state.tools)
            state.messages.extend(results)
        return state

    return solve


async def _take_turn(state: TaskState, generate: Generate, turns: int) -> bool:
    """False if the model has had its turn, as by filling its context."""
    try:
        await generate(state, tool_calls="none")
    except Exception as error:
        message = getattr(error, "provider_message", None) or str(error)
        owner = endings.owner_of_refusal(getattr(error, "status_code", None), message, turns)
        if owner is endings.Owner.PROVIDER:
            raise
        if owner is endings.Owner.UNKNOWN:
            await get_model().generate(state.input, state.tools)
        return False
    # Inspect gives some refusals as replies, which have used no tokens.
    if endings.is_cut_off(state.output.stop_reason) and not state.output.usage:
        endings.require_a_turn(turns)
    return True


def tools() -> list[ToolDef]:
    """`rl.TOOLS`, but for `done`, on the sample's episode."""
    return [_tool(**each["function"]) for each in rl.TOOLS if each["function"]["name"] != "done"]


def _tool(name: str, description: str, parameters: dict[str, Any]) -> ToolDef:
    async def execute(**kwargs: Any) -> str:
        episode = _episode()
        # A limit that ended the sample in the middle of an action would leave it with no score.
        # Guest seconds bound an action. How long it takes on the wall is up to the fleet.
        with anyio.CancelScope(shield=True), suspend_working_limit():
            step = await _sandbox().attempt.call(lambda: episode.call(name, kwargs))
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
        attempt, limits = _sandbox().attempt, sample_limits()
        for each in limits.time, limits.working:
            if each.limit is not None and each.usage >= each.limit:
                attempt.check_timeout(each.limit)
        found = await attempt.call(_episode().score)
        reasons = {"goals": dict(found.goals), "damage": list(found.damage)}
        return Score(value=found.reward, explanation=str(found), metadata=reasons)

    return score


def _sandbox() -> CoppiceSandbox:
    found: CoppiceSandbox = sandbox().as_type(CoppiceSandbox)
    return found


def _episode() -> rl.Episode:
    if not (episode := _sandbox().episode):
        raise errors.InvalidRequest("this sample has no episode. Name a `task` in its metadata.")
    return episode

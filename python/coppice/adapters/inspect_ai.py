"""Inspect's task `coppice/repair`, with its tools and scorer. Epochs are exact siblings.

    inspect eval coppice/repair --model openai/NAME -T split=test -T n=50 --epochs 4
"""

import json
import math
import traceback
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from http import HTTPStatus
from typing import Any

import anyio
from inspect_ai import Task, task
from inspect_ai.dataset import Sample
from inspect_ai.log import transcript
from inspect_ai.model import (
    ChatMessage,
    ChatMessageTool,
    ChatMessageUser,
    ModelOutput,
    execute_tools,
    get_model,
)
from inspect_ai.scorer import Score, Scorer, Target, mean, scorer, stderr
from inspect_ai.solver import Generate, Solver, TaskState, solver, use_tools
from inspect_ai.tool import ToolDef, ToolParams
from inspect_ai.util import LimitExceededError, sample_limits, sandbox, suspend_working_limit
from inspect_ai.util._limit import time_limit_tree

from .. import errors, rl
from ..rl import endings, refusals
from ..rl.actions import NO_OUTPUT, FormatError, escape_surrogates
from ..rl.catalog import find_task
from ..rl.source import DEFAULT_MAX_STEPS, task_names
from ..rl.tools import schemas
from .inspect_sandbox import CoppiceSandbox

_HOW_TO_ACT = (
    "Use the tools. Time stands still between their calls. When you are done, answer without one."
)
_CALLS_LOGGED_BY_DEFAULT = 5


@task
def repair(
    n: int = 100,
    split: str = "test",
    seed: int = 0,
    level: str | None = None,
    names: Sequence[str] = (),
    max_steps: int = DEFAULT_MAX_STEPS,
    environment: str = "swarm",
    looks: bool = False,
) -> Task:
    """n generated tasks from `seed` on, or else those with these `names`.

    `looks` offers the tool `look`, as in `rl.start`.
    """
    chosen = task_names(n, split, seed, level, names, environment)
    return Task(
        dataset=[_sample(name, looks) for name in chosen],
        solver=[use_tools(tools(looks)), _play(max_steps)],
        scorer=judge(),
        sandbox="coppice",
        message_limit=2 * max_steps + 1,
    )


def _sample(name: str, looks: bool) -> Sample:
    chosen = find_task(name)
    metadata: dict[str, object] = {"task": name, "clock": "stepped", "level": chosen.level}
    if looks:
        metadata["looks"] = True
    asked = [f"That reply is your answer. {chosen.answer}"] if chosen.answer else []
    how = " ".join([*chosen.access._describe(), _HOW_TO_ACT, *asked])
    return Sample(f"{chosen.prompt}\n\n{how}", id=name, metadata=metadata)


@solver(name="play")
def _play(max_steps: int) -> Solver:
    """Like Inspect's `generate`, but each tool call is a step, even one that is malformed."""

    async def solve(state: TaskState, generate: Generate) -> TaskState:
        times = endings.ReplyTimes()
        with _if_time_runs_out(times.require_time_was_policys):
            return await converse(state, generate, times)

    async def converse(
        state: TaskState, generate: Generate, times: endings.ReplyTimes
    ) -> TaskState:
        steps_left = max_steps
        reasons: list[str | None] = []
        while steps_left > 0:
            if not await _take_turn(state, generate, reasons, times):
                break
            times.note_reply(state.output.usage and state.output.usage.output_tokens)
            calls = (state.output.message.tool_calls or [])[:steps_left]
            endings.require_a_whole_reply(not (calls or state.output.completion), reasons)
            reason = reasons[-1]
            if endings.is_cut_off(reason) or (not calls and endings.is_a_failed_call(reason)):
                steps_left -= 1
                await _refuse(state, reason)
                continue
            if not calls:
                break
            steps_left -= len(calls)
            allowed = state.output.message.model_copy(update={"tool_calls": calls})
            results, _ = await execute_tools([*state.messages[:-1], allowed], state.tools)
            state.messages.extend(results)
        return state

    return solve


@contextmanager
def _if_time_runs_out(require: Callable[[], None]) -> Iterator[None]:
    """Inspect retries a provider that is down until the sample's time is up, and then scores it."""
    try:
        yield
    except anyio.get_cancelled_exc_class():
        attempt = _sandbox().attempt
        try:
            require()
        except endings.ModelFailed as failure:
            attempt.failure = attempt.failure or failure
        raise


async def _take_turn(
    state: TaskState, generate: Generate, reasons: list[str | None], times: endings.ReplyTimes
) -> bool:
    """Adds to the finish `reasons`. False if the model has had its turn, as with a full context."""
    turns = len(reasons)
    for index, each in enumerate(state.messages):  # No request can hold half of a surrogate pair.
        if (mended := escape_surrogates(fields := each.model_dump())) != fields:
            state.messages[index] = each.model_validate(mended)
    asked = list(state.messages)
    try:
        with _if_time_runs_out(times.require_no_overdue_reply), times.timing():
            with _providers_response(turns) as response:
                await generate(state, tool_calls="none")
    except Exception as error:
        if _arose_in_parsing_a_call(error):
            state.output = ModelOutput.from_content(str(state.model), NO_OUTPUT)
            state.messages.append(state.output.message)
            reasons.append("malformed_function_call")
            return True
        if not await _is_policys(_refusal_in(error), turns, asked, state):
            raise
        return False
    if _is_a_refusal(state.output):
        if not await _is_policys(refusals.Refusal(HTTPStatus.BAD_REQUEST), turns, asked, state):
            raise endings.ModelFailed(f"the model's endpoint failed: {state.output.completion}")
        return False
    for call in state.output.message.tool_calls or []:
        if not _is_json(call.arguments):
            call.arguments, call.parse_error = {}, "A tool's arguments are a JSON object."
    reasons.append(_finish_reason(state.output, response))
    return True


def _finish_reason(output: ModelOutput, response: dict[str, Any]) -> str | None:
    """Inspect says "stop" for some endings that it does not know, so the provider's word counts."""
    if response.get("status") not in (None, "completed"):  # As the Responses API says it.
        reason = (response.get("incomplete_details") or {}).get("reason")
        return f"incomplete: {reason}" if reason and response["status"] == "incomplete" else "error"
    said = endings.finish_reason_in(response)
    is_known = output.stop_reason != "unknown" and not endings.is_broken_off(said)
    return output.stop_reason if is_known else said


def _arose_in_parsing_a_call(error: Exception) -> bool:
    """Inspect's parser raises at some arguments, such as a number of 5,000 digits."""
    frames = traceback.walk_tb(error.__traceback__)
    return any(frame.f_code.co_name == "parse_tool_call" for frame, _ in frames)


def _is_json(arguments: object) -> bool:
    """Inspect reads some arguments as YAML, and then cannot log a date, a set or bytes."""
    try:
        return bool(json.loads(json.dumps(arguments)) == arguments)
    except (TypeError, ValueError):
        return False


def _is_a_refusal(output: ModelOutput) -> bool:
    """Inspect gives some refusals as replies, which have used no tokens."""
    return output.stop_reason in ("model_length", "content_filter") and not output.usage


def _refusal_in(error: BaseException) -> refusals.Refusal:
    """Inspect trips over a response that has an error in place of choices, and does not keep it."""
    for frame, _ in traceback.walk_tb(error.__traceback__):
        if found := getattr(frame.f_locals.get("response"), "error", None):
            return refusals.Refusal.of(HTTPStatus.OK, found)
    if error.__cause__ and not hasattr(error, "response"):
        if (cause := _refusal_in(error.__cause__)).status:
            return cause
    refusal = refusals.Refusal.of_exception(error)
    is_within_a_stream = not refusal.status and getattr(error, "body", None)
    return refusal._replace(status=HTTPStatus.OK) if is_within_a_stream else refusal


async def _is_policys(
    refusal: refusals.Refusal, turns: int, asked: list[ChatMessage], state: TaskState
) -> bool:
    """Its time is not the model's. But Inspect retries for ever, so each request has a limit."""
    limits = sample_limits()
    limit_s = limits.time.limit or limits.working.limit

    async def ask(messages: list[ChatMessage]) -> refusals.Refusal | None:
        try:
            with anyio.fail_after(limit_s):
                output = await get_model().generate(messages, state.tools, state.tool_choice)
        except LimitExceededError:
            raise
        except Exception as error:
            return _refusal_in(error)
        return refusals.Refusal(HTTPStatus.BAD_REQUEST) if _is_a_refusal(output) else None

    with _time_limit_suspended(), suspend_working_limit():
        return await refusals.is_policys(
            refusal, turns, lambda: ask(_control_of(asked)), lambda: ask(asked)
        )


def _control_of(asked: list[ChatMessage]) -> list[ChatMessage]:
    """As `refusals.control_of`, for Inspect's own form of messages."""
    control = [each.model_copy(deep=True) for each in asked]
    for message in control[[each.role for each in control].index("assistant") :]:
        if isinstance(message.content, str):
            message.content = refusals.stand_in_for(message.content)
        for part in message.content if isinstance(message.content, list) else ():
            if part.type == "text":
                part.text = refusals.stand_in_for(part.text)
            elif part.type == "reasoning" and not (part.signature or part.redacted):
                part.reasoning = refusals.stand_in_for(part.reasoning)
        for call in getattr(message, "tool_calls", None) or ():
            call.arguments = {}
        if error := getattr(message, "error", None):
            error.message = refusals.stand_in_for(error.message)
    return control


@contextmanager
def _providers_response(turns: int) -> Iterator[dict[str, Any]]:
    """Is filled when the block ends. Only this tells "abort" from "malformed_function_call".

    Inspect shows a response only if it logs it, and has no public way to ask that of one call.
    """
    log = transcript()
    response: dict[str, Any] = {}
    logs_calls, log._log_model_api = log._log_model_api, True
    try:
        yield response
    finally:
        log._log_model_api = logs_calls
        event = next((each for each in reversed(log.events) if each.event == "model"), None)
        if event and event.call:
            response.update(event.call.response or {})
            is_logged = turns < _CALLS_LOGGED_BY_DEFAULT if logs_calls is None else logs_calls
            if not (is_logged or event.call.error):
                event.call = None


async def _refuse(state: TaskState, reason: str | None) -> None:
    """Runs nothing of the last reply, and tells the model why."""
    episode, text = _episode(), state.output.completion

    def refuse() -> rl.Step:
        if endings.is_cut_off(reason):
            return episode.reply(text, cut_off=True)
        error = FormatError(f"your reply ended with {reason}, so nothing was done. Try again")
        return episode._refuse(text, error, None)

    with anyio.CancelScope(shield=True):  # As for an action.
        seen = (await _sandbox().call(refuse)).observation
    results = [
        ChatMessageTool(content=seen, tool_call_id=call.id, function=call.function)
        for call in state.output.message.tool_calls or []
    ]
    state.messages.extend(results or [ChatMessageUser(content=seen)])


def tools(looks: bool = False) -> list[ToolDef]:
    """`rl.TOOLS`, but for `done`, on the sample's episode. `looks` needs that in its metadata."""
    offered = (each["function"] for each in schemas(rl.Access(), "", looks))
    return [_tool(**each) for each in offered if each["name"] != "done"]


def _tool(name: str, description: str, parameters: dict[str, Any]) -> ToolDef:
    async def execute(**kwargs: Any) -> str:
        episode = _episode()
        # A limit that ended the sample in the middle of an action would leave it with no score.
        # Guest seconds bound an action. How long it takes on the wall is up to the fleet.
        with anyio.CancelScope(shield=True), suspend_working_limit():
            step = await _sandbox().call(lambda: episode.call(name, kwargs))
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
        _sandbox().check()
        episode, answer = _episode(), _answer_in(state)

        def answer_and_score() -> rl.Score:
            if episode.task.answer and answer and answer != episode.answer:
                episode.call("done", {"answer": answer})
            return episode.score()

        with _time_limit_suspended():
            found = await _sandbox().attempt.call(answer_and_score)
        reasons = {"goals": dict(found.goals), "damage": list(found.damage)}
        return Score(value=found.reward, explanation=str(found), metadata=reasons)

    return score


def _answer_in(state: TaskState) -> str:
    """What the agent submitted, or else the model's last message. Empty if it gave no answer."""
    output, last = state.output, state.messages[-1]
    if output.choices and _is_a_refusal(output):  # Its text is the provider's.
        return ""
    # When a call submits an answer, Inspect's agents put that in the completion.
    if output.choices and (calls := output.message.tool_calls):
        arguments = [each for call in calls for each in call.arguments.values()]
        if output.completion != output.message.text or output.completion in arguments:
            return str(output.completion).strip()
    return str(last.text).strip() if last.role == "assistant" and not last.tool_calls else ""


@contextmanager
def _time_limit_suspended() -> Iterator[None]:
    """Inspect has no setting for this, and gives its scorers half of the sample's limit.

    Guest seconds bound the judge. A repair takes it longer than a failure, so a limit on wall time
    would bias the mean. A shield would also keep out Ctrl-C, and leave later scorers no time.
    """
    limit = time_limit_tree.get()
    scope = limit._cancel_scope if limit else anyio.CancelScope()
    left_s, scope.deadline = scope.deadline - anyio.current_time(), math.inf
    try:
        yield
    finally:
        scope.deadline = anyio.current_time() + left_s


def _sandbox() -> CoppiceSandbox:
    found: CoppiceSandbox = sandbox().as_type(CoppiceSandbox)
    return found


def _episode() -> rl.Episode:
    if not (episode := _sandbox().episode):
        raise errors.InvalidRequest("this sample has no episode. Name a `task` in its metadata.")
    return episode

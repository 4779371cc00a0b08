"""A taskset and its environment for verifiers, which finds them as `coppice-verifiers`."""

import asyncio
import json
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from functools import cache, partial
from http import HTTPStatus
from typing import Any

import openai
import verifiers.v1 as vf
from pydantic import model_validator
from verifiers.v1.clients.base import build_async_openai
from verifiers.v1.dialects import chat

from .. import errors
from ..rl import endings, refusals
from ..rl.actions import NO_OUTPUT, FormatError, Step, escape_surrogates, without_surrogates
from ..rl.aio import in_thread
from ..rl.episode import Episode
from ..rl.source import DEFAULT_MAX_STEPS, EpisodeSource, task_names
from . import seeds
from .failures import Attempt

_REWARD = "repair"
_FINISH_REASON = "finish_reason"
_TOKENS = "reply_tokens"
_WHOLE_CALLS = "tool_calls", "function_call"
_SPARE_DEPTH = 200  # verifiers parses a call again, with less of the stack left.


class RepairTask(vf.Task[vf.TaskData]):
    """Its name is all that it holds."""

    @vf.intercept
    def screen_reply(self, response: vf.Response, trace: vf.Trace) -> vf.Response | None:
        # verifiers makes None of "content_filter", as of a reply that was broken off.
        trace.info[_FINISH_REASON] = response.finish_reason or endings.finish_reason_in(
            response.raw or {}
        )
        trace.info[_TOKENS] = response.usage and response.usage.completion_tokens
        # An unreadable call would crash its harness, and half of a surrogate pair the whole run.
        calls = response.message.tool_calls or []
        has_half_a_pair = escape_surrogates(response.raw) != response.raw
        if not (has_half_a_pair or any(_is_unreadable(call.arguments) for call in calls)):
            return None
        # The pieces of a stream may split a pair. A reply with no action is a format error.
        units = (response.message.content or "").encode("utf-16-le", "surrogatepass")
        text = units.decode("utf-16-le", "surrogatepass")
        kept = NO_OUTPUT if calls or not text or without_surrogates(text) != text else text
        return response.model_copy(update={"message": vf.AssistantMessage(content=kept)})


class RepairTasksetConfig(vf.TasksetConfig):
    environment: str = "swarm"
    split: str = "train"
    size: int = 1000
    """How many tasks are drawn."""
    first_seed: int = 0
    level: str | None = None
    names: list[str] = []
    """Tasks to use instead of drawn ones."""


class RepairTaskset(vf.Taskset[RepairTask, RepairTasksetConfig]):
    def load(self) -> Iterator[RepairTask]:
        chosen = self.config
        names = task_names(
            chosen.size,
            chosen.split,
            chosen.first_seed,
            chosen.level,
            chosen.names,
            chosen.environment,
        )
        for name in names:
            yield RepairTask(vf.TaskData(name=name, prompt=None), chosen.task)


class RepairEnvConfig(vf.EnvConfig):
    # The model only talks, and its commands run in the cluster, so it needs no sandbox of its own.
    player: vf.AgentConfig = vf.AgentConfig(harness={"id": "null"}, runtime={"type": "subprocess"})
    max_steps: int = DEFAULT_MAX_STEPS
    dir: str | None = None
    """The fleet's folder. By default, $COPPICE_DIR."""
    looks: bool = False
    """Offers "look MACHINE: COMMAND", as in `rl.start`."""
    run_seed: int | None = None
    """Secret. Processes with the same one make the same starts. By default it is drawn."""

    @model_validator(mode="after")
    def _draw_run_seed(self) -> "RepairEnvConfig":
        """Here, so that it reaches each worker, and a run that resumes, with the other settings."""
        if self.run_seed is None:
            self.run_seed = seeds.draw_for_run()
        return self


class _Limit:
    """Of an episode's wall time, from now on. Making its start and scoring it do not count."""

    def __init__(self, allowed_s: float, attempt: Attempt) -> None:
        self.attempt = attempt
        self._allowed_s = allowed_s
        self._ends_at = time.monotonic() + allowed_s

    def left_s(self) -> float:
        return self._ends_at - time.monotonic()

    def require_time_was_policys(self, times: endings.ReplyTimes) -> None:
        times.require_time_was_policys()
        self.attempt.check_timeout(self._allowed_s - self.left_s())


class RepairEnv(vf.Env[RepairEnvConfig]):
    """An error fails the episode, which then has no reward."""

    _source: EpisodeSource | None = None

    def __init__(self, config: RepairEnvConfig) -> None:
        """verifiers would drop an episode at its limit, whoever had used up the time."""
        self._limit_s: float | None = config.timeout.episode
        timeout = config.timeout.model_copy(update={"episode": None})
        super().__init__(config.model_copy(update={"timeout": timeout}))

    async def start(self) -> None:
        _let_any_finish_reason_through()
        config = self.config
        self._source = await in_thread(lambda: EpisodeSource(config.dir, looks=config.looks))

    async def stop(self) -> None:
        if self._source:
            await in_thread(self._source.close)

    async def run_slot(
        self,
        slot: Any,
        ctx: Any,
        semaphore: Any = None,
        on_complete: Any = None,
        on_trace: Any = None,
    ) -> Any:
        """`vf-run` counts a dropped trace as 0 in its mean, so one is kept among the errors."""
        episode = await super().run_slot(slot, ctx, semaphore, None, on_trace)
        for trace in episode.traces:
            if trace.dropped:
                kept = vf.Error(type="DroppedTrace", message=trace.dropped)
                kept.traceback = trace.model_dump_json()
                episode.errors[:0] = [kept, *trace.errors]
        episode.traces = [trace for trace in episode.traces if not trace.dropped]
        if on_complete:
            await on_complete(episode)
        return episode

    async def run(self, task: Any, agents: Any) -> None:
        assert self._source, "verifiers calls start() first"
        seed = seeds.of_task(name := task.data.name, self.config.run_seed)
        episode = await in_thread(partial(self._source.open, name, seed), undo=Episode.close)
        try:
            async with agents.player.interaction(task) as talk:
                trace = talk.trace
                try:
                    await self._play_and_score(episode, talk, agents.player.ctx)
                finally:
                    if _REWARD not in trace.rewards:
                        trace.drop("the fleet or the model's endpoint failed")
            if _REWARD in trace.rewards and trace.stop_condition == "provider_error":
                trace.ok = True  # The refusal was the policy's doing.
        finally:
            with suppress(errors.Error):  # The lease tries again.
                await in_thread(episode.close)

    async def _play_and_score(self, episode: Episode, talk: Any, model: Any) -> None:
        if self._limit_s is None:
            messages = await self._play(episode, talk, None)
        else:
            with closing(Attempt(episode.cluster, lambda: episode._at_work)) as attempt:
                messages = await self._play(episode, talk, _Limit(self._limit_s, attempt))
        # verifiers records no error for the trace if a refusal's words suggest a full context.
        of_last_call = [call.error for call in talk.trace.calls[-1:] if call.error]
        for error in talk.trace.errors[-1:] or of_last_call:
            if not await _is_policys(error, messages, model):
                if talk.trace.errors:
                    return
                raise endings.ModelFailed(error.message)
        endings.require_a_turn(len(episode.steps))
        score = await in_thread(episode.score)
        talk.trace.record_reward(_REWARD, score.reward)
        talk.trace.record_metric("damage", len(score.damage))

    async def _play(self, episode: Episode, talk: Any, limit: _Limit | None) -> list[Any]:
        """Gives the messages of the last request. A `limit` lets an action finish."""
        messages, reasons = [{"role": "user", "content": episode.prompt}], []
        times = endings.ReplyTimes()
        while not episode.done and len(episode.steps) < self.config.max_steps:
            if limit and limit.left_s() <= 0:
                limit.require_time_was_policys(times)
                break
            try:
                with times.timing():
                    asked = talk.turn(messages[-1]["content"])
                    turn = await asyncio.wait_for(asked, limit.left_s() if limit else None)
            except asyncio.TimeoutError:
                if not limit:
                    raise
                times.require_no_overdue_reply()
                limit.require_time_was_policys(times)
                break
            if talk.trace.is_timeout:
                times.require_no_overdue_reply()
                times.require_time_was_policys()
            if turn.terminated:
                break
            times.note_reply(talk.trace.info.pop(_TOKENS, None))
            reasons.append(reason := talk.trace.info.pop(_FINISH_REASON, None))
            endings.require_a_whole_reply(not turn.last_reply, reasons)
            take = partial(_take, episode, turn.last_reply, reason)
            seen = (await (limit.attempt.call(take) if limit else in_thread(take))).observation
            messages = [chat.message_to_wire(each) for each in talk.trace.messages]
            messages.append({"role": "user", "content": seen or NO_OUTPUT})
        return messages


@cache
def _let_any_finish_reason_through() -> None:
    """verifiers would end a trace at a finish reason that is not OpenAI's, with no setting."""
    chat.ModdedChoice.model_fields["finish_reason"].annotation = str
    for model in chat.ModdedChoice, chat.ModdedChatCompletion:
        model.model_rebuild(force=True)


def _is_unreadable(arguments: str) -> bool:
    """Whether verifiers would trip over them. It expects only errors of syntax."""
    try:
        json.loads("[" * _SPARE_DEPTH + arguments + "]" * _SPARE_DEPTH)
    except (ValueError, RecursionError) as error:
        return not isinstance(error, json.JSONDecodeError)
    return False


def _take(episode: Episode, reply: str, reason: str | None) -> Step:
    if reason not in _WHOLE_CALLS and endings.is_a_failed_call(reason):
        return episode._refuse(reply, FormatError(f"your reply ended with {reason}"), None)
    return episode.reply(reply, cut_off=endings.is_cut_off(reason))


async def _is_policys(error: Any, messages: list[refusals.Message], model: Any) -> bool:
    """Whether the error that ended a trace was the policy's doing."""
    turns = sum(each["role"] == "assistant" for each in messages)
    # verifiers gives the status 502 to any error within a reply, and keeps only an error's text.
    # So the request that is sent again shows what the refusal was.
    is_within_a_reply = error.status_code == HTTPStatus.BAD_GATEWAY
    refusal = refusals.Refusal(HTTPStatus.OK if is_within_a_reply else error.status_code)
    async with build_async_openai(model.client) as client:
        return await refusals.is_policys(
            refusal,
            turns,
            lambda: _ask(client, model, refusals.control_of(messages)),
            lambda: _ask(client, model, messages),
        )


async def _ask(client: Any, model: Any, messages: list[Any]) -> refusals.Refusal | None:
    request = chat.ChatDialect().apply_overrides(
        {"messages": messages}, model.model, model.sampling
    )
    try:
        reply = json.loads(await client.post("/chat/completions", cast_to=bytes, body=request))
    except (openai.APIError, ValueError) as error:
        return refusals.Refusal.of_exception(error)
    [choice, *_] = reply.get("choices") or [reply]
    if "message" in choice and not choice.get("error"):
        return None
    return refusals.Refusal.of(HTTPStatus.OK, choice)

"""A taskset and its environment for verifiers, which finds them as `coppice-verifiers`."""

from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from typing import Any

import openai
import verifiers.v1 as vf
from verifiers.v1.clients.base import build_async_openai

from .. import errors
from ..rl import endings
from ..rl.actions import NO_OUTPUT
from ..rl.aio import in_thread
from ..rl.episode import Episode
from ..rl.source import DEFAULT_MAX_STEPS, EpisodeSource, task_names

_REWARD = "repair"


class RepairTask(vf.Task[vf.TaskData]):
    """Its name is all that it holds."""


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


class RepairEnv(vf.Env[RepairEnvConfig]):
    """An error fails the episode, which then has no reward."""

    _source: EpisodeSource | None = None

    async def start(self) -> None:
        self._source = await in_thread(lambda: EpisodeSource(self.config.dir))

    async def stop(self) -> None:
        if self._source:
            await in_thread(self._source.close)

    async def run(self, task: Any, agents: Any) -> None:
        assert self._source, "verifiers calls start() first"
        episode = await in_thread(partial(self._source.open, task.data.name), undo=Episode.close)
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
        await self._play(episode, talk)
        if talk.trace.errors and not await _is_policys(talk.trace.errors[-1], episode, model):
            return
        endings.require_a_turn(len(episode.steps))
        score = await in_thread(episode.score)
        talk.trace.record_reward(_REWARD, score.reward)
        talk.trace.record_metric("damage", len(score.damage))

    async def _play(self, episode: Episode, talk: Any) -> None:
        seen, reasons_known = episode.prompt, []
        while not episode.done and len(episode.steps) < self.config.max_steps:
            turn = await talk.turn(seen)
            if turn.terminated:
                return
            reason = talk.trace.calls[-1].finish_reason
            reasons_known.append(reason is not None)
            endings.require_a_whole_reply(turn.last_reply, reasons_known)
            reply = partial(episode.reply, turn.last_reply, cut_off=endings.is_cut_off(reason))
            seen = (await in_thread(reply)).observation or NO_OUTPUT


async def _is_policys(error: Any, episode: Episode, model: Any) -> bool:
    """Whether the error that ended a trace was the policy's doing."""
    owner = endings.owner_of_refusal(error.status_code, error.message, len(episode.steps))
    if owner is not endings.Owner.UNKNOWN:
        return owner is endings.Owner.POLICY
    first_turn = [{"role": "user", "content": episode.prompt}]
    with suppress(openai.APIError):
        async with build_async_openai(model.client) as client:
            await client.chat.completions.create(model=model.model, messages=first_turn)
        return True
    return False

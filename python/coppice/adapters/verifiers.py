"""A taskset and its environment for verifiers, which finds them as `coppice-verifiers`."""

from collections.abc import Iterator
from functools import partial
from typing import Any

import verifiers.v1 as vf

from ..rl.actions import NO_OUTPUT
from ..rl.aio import in_thread
from ..rl.episode import Episode
from ..rl.source import DEFAULT_MAX_STEPS, EpisodeSource, task_names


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
                await self._play(episode, talk)
            if talk.trace.ok:  # Otherwise the model's server failed, and not the model.
                score = await in_thread(episode.score)
                talk.trace.record_reward("repair", score.reward)
                talk.trace.record_metric("damage", len(score.damage))
        finally:
            await in_thread(episode.close)

    async def _play(self, episode: Episode, talk: Any) -> None:
        seen = episode.prompt
        while not episode.done and len(episode.steps) < self.config.max_steps:
            turn = await talk.turn(seen)
            if turn.terminated:
                return
            step = await in_thread(lambda: episode.reply(turn.last_reply))
            seen = step.observation or NO_OUTPUT

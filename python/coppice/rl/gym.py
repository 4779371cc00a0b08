"""Tasks as Gymnasium environments, whose reset is a fork. This module needs `gymnasium`.

    env = gymnasium.make("coppice.rl.gym:coppice/Repair-v0", task="bad-deploy")
    envs = gymnasium.make_vec("coppice.rl.gym:coppice/Repair-v0", num_envs=48, task="bad-deploy")

Observations and actions are text. The first observation is the task's prompt.
"""

import multiprocessing
import os
import re
import string
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any, NamedTuple

try:
    import gymnasium
    import numpy as np
    from gymnasium.vector import AutoresetMode, VectorEnv
    from gymnasium.vector.utils import batch_space
except ImportError as error:
    raise ImportError("coppice.rl.gym needs Gymnasium 1.1: pip install 'gymnasium>=1.1'") from error

from .. import errors
from ..blocking import connect
from ..blocking.runtime import map_at_once
from ..lease import DEFAULT_TTL_S, Lease
from . import gym_wrappers
from .actions import LONGEST_ACTION, LONGEST_OBSERVATION
from .catalog import find_task
from .episode import Episode, close_all
from .swarm import TASKS
from .task import Task

Info = dict[str, Any]
Outcome = tuple[str, float, bool, bool, Info]

_DEFAULT_MAX_STEPS = 20
_MOST_STARTS = 8
_UNPRINTABLE = re.compile(f"[^{re.escape(string.printable)}]")


class _Draw(NamedTuple):
    task: Task
    seed: int


class _Rules:
    """What the two environments share: where episodes start, and what a step is worth."""

    def __init__(
        self,
        task: Task | str | Sequence[Task | str] = tuple(TASKS),
        *,
        max_steps: int | None = None,
        max_episode_steps: int | None = None,
        # Gain: a reward at every step. Its effect on learning was not measured. Off because each
        # step then pays for a score, of some core-seconds. Turn it on if a reward
        # at the end is too sparse for your method (journal/the-cost-of-a-score.md).
        dense: bool = False,
        looks: bool = False,
        dir: str | os.PathLike[str] | None = None,
        ttl: float = DEFAULT_TTL_S,
    ) -> None:
        self._tasks = [
            find_task(each) for each in ([task] if isinstance(task, Task | str) else task)
        ]
        if max_episode_steps == -1:  # Gymnasium's word for no limit of its own.
            max_episode_steps = None
        self._step_limits = [limit for limit in (max_steps, max_episode_steps) if limit is not None]
        self._dense = dense
        self._looks = looks
        self._dir = dir
        self._ttl = ttl
        self._resources = ExitStack()
        self._lease: Lease | None = None
        self._draws: list[_Draw] = []  # Two tasks may have one name.
        self._starts: list[Episode] = []  # The one that was used longest ago is first.
        self.step_failed = False

    def draw(self, random: np.random.Generator, is_reseeded: bool, options: Info | None) -> _Draw:
        """A task keeps the first seed that is drawn for it, until the generator is seeded again."""
        task = self._tasks[random.integers(len(self._tasks))]
        seed = int(random.integers(2**63))
        if chosen := (options or {}).get("task"):
            task = find_task(next((t for t in self._tasks if t.name == chosen), chosen))
        if is_reseeded:
            self._draws.clear()
        if not (draw := next((each for each in self._draws if each.task == task), None)):
            self._draws.append(draw := _Draw(task, seed))
        return draw

    def fork(self, draw: _Draw, n: int) -> list[Episode]:
        """A task is broken once, and then stands still to be forked."""
        try:
            return self._start(draw).fork(n)
        except errors.ClusterNotFound:  # It has expired, as while this process was suspended.
            self._starts = [each for each in self._starts if each.task != draw.task]
            return self._start(draw).fork(n)

    def _start(self, draw: _Draw) -> Episode:
        """Only the latest few starts are kept, and one of each task."""
        if self._lease is None:
            fleet = self._resources.enter_context(connect(self._dir))
            self._lease = self._resources.enter_context(Lease(fleet, self._ttl))
        start = next((each for each in self._starts if each.task == draw.task), None)
        if not start and len(self._starts) == _MOST_STARTS:
            start = self._starts[0]
        if start:
            self._starts.remove(start)
            if (start.task, start.seed) != draw:
                start.close()
                start = None
        self._starts.append(
            start or Episode.begin(self._lease, draw.task, seed=draw.seed, looks=self._looks)
        )
        return self._starts[-1]

    @contextmanager
    def stepping(self) -> Iterator[None]:
        """A step that raised may have been taken in part, so its episodes can earn no reward."""
        if self.step_failed:
            raise gymnasium.error.ResetNeeded("The last step failed. Call reset() before another.")
        self.step_failed = True
        yield
        self.step_failed = False

    def step(
        self, episode: Episode, action: str, paid: float, outer_limits: Sequence[int] = ()
    ) -> Outcome:
        """The rewards of an episode add up to its last score, dense or not."""
        step = episode.act(str(action))
        limit = min([*self._step_limits, *outer_limits], default=_DEFAULT_MAX_STEPS)
        truncated = not episode.done and len(episode.steps) >= limit
        info: Info = {} if step.exit_code is None else {"exit_code": step.exit_code}
        reward = 0.0
        if self._dense or episode.done or truncated:
            score = episode.score()
            reward = score.reward - paid
            # A vector's array has the type of its first value, which must hold a grade too.
            goals = {name: float(met) for name, met in score.goals.items()}
            info |= {"goals": goals, "damage": tuple(score.damage)}
            info["is_success"] = score.reward == 1
        return _observe(step.observation), reward, episode.done, truncated, info

    def close(self) -> None:
        self._lease, self._draws, self._starts = None, [], []
        self._resources.close()


class RepairEnv(gymnasium.Env[str, str]):
    """One agent at a task. An episode ends when it answers "done", or after `max_steps`.

    Args:
        task: A task or its name; or several, from which each reset draws one. By default, all that
            are bundled. `reset(options={"task": name})` chooses.
        max_steps: After so many, the episode is scored and truncated. Gymnasium's own
            `max_episode_steps` does the same. With neither, it is 20.
        dense: Scores every step, and pays the change. Otherwise the last step pays it all.
        looks: Offers "look MACHINE: COMMAND", as in `rl.start`.
        dir: The fleet's folder. By default, $COPPICE_DIR.
        ttl: Seconds after this process dies, at the most, until its clusters are pruned.
    """

    metadata = {"render_modes": ["ansi"], "render_fps": 1}

    def __init__(self, *task: Any, render_mode: str | None = None, **options: Any) -> None:
        self._rules = _Rules(*task, **options)
        self.observation_space = _text(LONGEST_OBSERVATION)
        self.action_space = _text(LONGEST_ACTION)
        self.render_mode = render_mode
        self.episode: Episode | None = None
        """The one in play. Fork it to look ahead."""
        self._paid = 0.0
        self.is_scored = False
        """Whether the last step paid for the state that it left."""

    def reset(self, *, seed: int | None = None, options: Info | None = None) -> tuple[str, Info]:
        # It garbles text in shared memory, and otherwise drops the first action after a reset.
        if multiprocessing.current_process().name.startswith("Worker<AsyncVectorEnv>"):
            raise errors.InvalidRequest(
                "Gymnasium's AsyncVectorEnv gives wrong observations and rewards for text. "
                "Leave out `vectorization_mode`: the default vector also steps all at once."
            )
        super().reset(seed=seed)
        if self.episode:
            self.episode.close()
        draw = self._rules.draw(self.np_random, seed is not None, options)
        [self.episode] = self._rules.fork(draw, 1)
        self._paid, self._rules.step_failed = 0.0, False
        gym_wrappers.refuse_unscored_ends(self)
        return _first_sight(self.episode)

    def step(self, action: str) -> Outcome:
        if self.episode is None:
            raise gymnasium.error.ResetNeeded("Call reset() before step().")
        with self._rules.stepping():
            limits = [len(self.episode.steps) + left for left in gym_wrappers.steps_left(self)]
            outcome = self._rules.step(self.episode, action, self._paid, limits)
        self._paid += outcome[1]
        self.is_scored = "goals" in outcome[4]
        return outcome

    def render(self) -> str | None:
        return self.episode.transcript() if self.episode and self.render_mode else None

    def close(self) -> None:
        self.episode = None
        self._rules.close()


class RepairVectorEnv(VectorEnv):
    """Siblings at one task: a reset is a single fork into `num_envs`, and they step at once.

    One whose episode has ended is forked afresh by the next step, which ignores its action. The
    options are those of RepairEnv.
    """

    metadata = {**RepairEnv.metadata, "autoreset_mode": AutoresetMode.NEXT_STEP}

    def __init__(
        self, num_envs: int, *task: Any, render_mode: str | None = None, **options: Any
    ) -> None:
        self._rules = _Rules(*task, **options)
        self.num_envs = num_envs
        self.single_observation_space = _text(LONGEST_OBSERVATION)
        self.single_action_space = _text(LONGEST_ACTION)
        self.observation_space = batch_space(self.single_observation_space, num_envs)
        self.action_space = batch_space(self.single_action_space, num_envs)
        self.render_mode = render_mode
        self.episodes: list[Episode] = []
        self._paid = np.zeros(num_envs)
        self._ended = np.zeros(num_envs, dtype=bool)
        self.is_scored = [False] * num_envs

    def reset(
        self, *, seed: int | None = None, options: Info | None = None
    ) -> tuple[tuple[str, ...], Info]:
        super().reset(seed=seed)
        if "reset_mask" in (options or {}):
            raise errors.InvalidRequest('a reset is of all. To reset one, have it answer "done".')
        close_all(self.episodes)
        self._draw = self._rules.draw(self.np_random, seed is not None, options)
        self.episodes = self._rules.fork(self._draw, self.num_envs)
        self._paid[:], self._ended[:], self._rules.step_failed = 0, False, False
        gym_wrappers.refuse_unscored_ends(self)
        observations, infos = zip(*map(_first_sight, self.episodes))
        return observations, self._merge(infos)

    def step(self, actions: Sequence[str]) -> tuple[tuple[str, ...], Any, Any, Any, Info]:
        if not self.episodes:
            raise gymnasium.error.ResetNeeded("Call reset() before step().")
        if isinstance(actions, str) or len(actions) != self.num_envs:
            raise errors.InvalidRequest(f"step takes a list of {self.num_envs} actions, one each")
        with self._rules.stepping():
            return self._step(actions)

    def _step(self, actions: Sequence[str]) -> tuple[tuple[str, ...], Any, Any, Any, Info]:
        if ended := list(np.flatnonzero(self._ended)):
            close_all([self.episodes[index] for index in ended])
            for index, episode in zip(ended, self._rules.fork(self._draw, len(ended))):
                self.episodes[index], self._paid[index] = episode, 0

        def step_one(index: int) -> Outcome:
            if self._ended[index]:
                prompt, info = _first_sight(self.episodes[index])
                return prompt, 0.0, False, False, info
            return self._rules.step(self.episodes[index], actions[index], self._paid[index])

        observations, *columns, infos = zip(*map_at_once(step_one, range(self.num_envs)))
        rewards, terminated, truncated = (np.array(column) for column in columns)
        self._paid += rewards
        self._ended = terminated | truncated
        self.is_scored = ["goals" in info for info in infos]
        return observations, rewards, terminated, truncated, self._merge(infos)

    def render(self) -> tuple[str, ...] | None:
        return tuple(each.transcript() for each in self.episodes) if self.render_mode else None

    def close_extras(self, **_: Any) -> None:
        self.episodes = []
        self._rules.close()

    def _merge(self, infos: Sequence[Info]) -> Info:
        merged: Info = {}
        for index, info in enumerate(infos):
            merged = self._add_info(merged, info, index)
        return merged


def _text(longest: int) -> Any:
    return gymnasium.spaces.Text(longest, min_length=0, charset=string.printable)


def _observe(text: str) -> str:
    """A Text space lists its characters, so it cannot have all of Unicode."""
    return _UNPRINTABLE.sub("?", text[:LONGEST_OBSERVATION])


def _first_sight(episode: Episode) -> tuple[str, Info]:
    return _observe(episode.prompt), {"task": episode._family.name}


gymnasium.register(
    "coppice/Repair-v0",
    entry_point=f"{__name__}:RepairEnv",
    vector_entry_point=f"{__name__}:RepairVectorEnv",
)

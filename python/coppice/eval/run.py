"""Plays an evaluation's episodes, or replays them, several at once."""

import secrets
import sys
import time
from collections.abc import Callable, Generator, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import closing, suppress
from typing import TypeVar

from .. import errors, rl
from ..blocking import Fleet
from ..rl import episode_log, task_sources
from ..rl.refusals import Message
from ..rl.source import EpisodeSource
from ..rl.trajectory_format import Trajectory, unscored
from . import conversation
from .endpoint import Endpoint
from .results import Results

Item = TypeVar("Item")
Value = TypeVar("Value")

# If so many tasks fail before any episode has had a step, the cause is not one task's.
_FAILURES_AT_FIRST = 3


def evaluate(
    source: EpisodeSource,
    endpoint: Endpoint,
    results: Results,
    tasks: Sequence[str],
    *,
    rollouts: int,
    max_steps: int,
    concurrency: int,
) -> None:
    """Plays each rollout that has no score yet, and prints a line for each."""
    task_sources.snapshot(tasks)  # A file that is edited during the run counts as it is now.
    seeds = {task: results.judges_seed(task) for task in tasks}
    seeds = {task: secrets.randbits(63) if seed is None else seed for task, seed in seeds.items()}
    left = [(t, r) for t in seeds for r in range(rollouts) if not results.is_scored(t, r)]
    # Tasks that have failed before go last and never stop a run, so each repeat gets further.
    failed_before = results.tasks_with_errors()
    left.sort(key=lambda which: which[0] in failed_before)
    too_many_tasks = min(_FAILURES_AT_FIRST, len({task for task, _ in left}))
    newly_tried: set[str] = set()
    any_has_stepped = False

    def play(which: tuple[str, int]) -> Trajectory:
        task, rollout = which
        found = _play(source, endpoint, task, seeds[task], max_steps)
        return {**found, "rollout": rollout, "sources": task_sources.snapshot([task])}

    rewards: list[float] = []
    with closing(_at_once(play, left, concurrency)) as played:
        for count, each in enumerate(played, 1):
            results.add(each)
            rewards += [each["reward"]] if "reward" in each else []
            outcome = each.get("error") or (
                f"reward {each['reward']:.2f} in {len(each['steps'])} steps "
                f"(mean {sum(rewards) / len(rewards):.2f})"
            )
            _note(f"[{count}/{len(left)}] {each['task']} #{each['rollout']}: {outcome}")
            newly_tried |= {each["task"]} - failed_before
            any_has_stepped |= bool(each["steps"])
            is_hopeless = not any_has_stepped and len(newly_tried) >= too_many_tasks
            if is_hopeless and _FAILURES_AT_FIRST <= count < len(left):
                raise errors.Error(f"the first {count} episodes failed, so the rest were not tried")


def _play(
    source: EpisodeSource, endpoint: Endpoint, task: str, seed: int | None, max_steps: int
) -> Trajectory:
    began = time.monotonic()
    episode: rl.Episode | None = None
    messages: list[Message] = []
    try:
        episode = source.open(task, seed)
        conversation.play(endpoint.offering(episode.tools), episode, max_steps, messages)
        found = rl.trajectory(episode)
    except BaseException as error:  # A user's task may raise anything, or call `sys.exit`.
        found = unscored(episode) if episode else {"task": task, "steps": []}
        found["error"] = f"{type(error).__name__}: {error}"
        if episode:
            episode_log.record_failure(episode, error)
    if episode:
        with suppress(errors.Error):  # The lease tries again.
            episode.close()
    return {**found, "messages": messages, "wall_seconds": round(time.monotonic() - began, 2)}


def replay_all(fleet: Fleet, trajectories: Sequence[Trajectory], concurrency: int) -> int:
    """Returns how many differ."""

    def replay(trajectory: Trajectory) -> tuple[str, rl.ReplayDiffers | None]:
        name = f"{trajectory['task']} #{trajectory.get('rollout', 0)}"
        try:
            rl.replay(fleet, trajectory)
        except rl.ReplayDiffers as difference:
            return name, difference
        return name, None

    differing = 0
    with closing(_at_once(replay, trajectories, concurrency)) as replayed:
        for count, (name, difference) in enumerate(replayed, 1):
            differing += bool(difference)
            _note(f"[{count}/{len(trajectories)}] {name}: {difference or 'the same'}")
    return differing


def _at_once(
    function: Callable[[Item], Value], items: Sequence[Item], concurrency: int
) -> Generator[Value, None, None]:
    """Gives values as they come. Closing it drops the rest, and waits for none that has begun."""
    threads = ThreadPoolExecutor(concurrency)
    try:
        for future in as_completed([threads.submit(function, item) for item in items]):
            yield future.result()
    finally:
        threads.shutdown(wait=False, cancel_futures=True)


def _note(line: str) -> None:
    print(line, file=sys.stderr, flush=True)

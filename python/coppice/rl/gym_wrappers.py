"""Keeps a Gymnasium wrapper from ending an episode that has not been scored.

A wrapper truncates once a step has returned, when it is too late to pay. Gymnasium tells an
environment nothing of its wrappers, so they are found among its callers.
"""

import inspect
import traceback
from typing import Any

import gymnasium
import numpy as np

from .. import errors


def steps_left(env: object) -> list[int]:
    """For each TimeLimit that this step came through, how many it still allows, with this one."""
    return [
        each._max_episode_steps - each._elapsed_steps
        for each in _wrappers(env)
        if isinstance(each, gymnasium.wrappers.TimeLimit)
    ]


def refuse_unscored_ends(env: object) -> None:
    """For a reset. No other wrapper can be foreseen, so its `step` raises rather than pay 0."""
    for wrapper in _wrappers(env):
        if not isinstance(wrapper.step, _CheckedStep):
            wrapper.step = _CheckedStep(wrapper)


class _CheckedStep:
    def __init__(self, wrapper: Any) -> None:
        self._step = wrapper.step
        self._wrapper = wrapper

    def __call__(self, *arguments: Any, **options: Any) -> Any:
        outcome = self._step(*arguments, **options)
        is_scored = [getattr(env, "is_scored", True) for env in _environments(self._wrapper)]
        if np.any(np.logical_or(outcome[2], outcome[3]) & ~np.ravel(is_scored)):
            raise errors.InvalidRequest(
                f"{type(self._wrapper).__name__} ended an episode that had not been scored, so its "
                'reward would be lost. End it with the action "done", `max_steps` or TimeLimit, '
                "or pass `dense=True` to score every step."
            )
        return outcome


def _wrappers(env: object) -> list[Any]:
    frames = traceback.walk_stack(inspect.currentframe())
    callers = {id(each): each for each in (frame.f_locals.get("self") for frame, _ in frames)}
    return [
        each
        for each in callers.values()
        if isinstance(each, gymnasium.Wrapper | gymnasium.vector.VectorWrapper)
        and env in _environments(each)
    ]


def _environments(wrapper: Any) -> list[Any]:
    """Several, if it wraps a SyncVectorEnv."""
    return [each.unwrapped for each in getattr(wrapper.unwrapped, "envs", [wrapper])]

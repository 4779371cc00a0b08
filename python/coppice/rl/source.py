"""Episodes by their tasks' names, for frameworks that start each rollout of a group by itself."""

from __future__ import annotations

import os
from collections.abc import Sequence
from contextlib import ExitStack

from .. import errors
from ..blocking import connect
from ..lease import DEFAULT_TTL_S, Lease
from .catalog import find_task, is_a_family
from .episode import Episode
from .generated import draw

DEFAULT_MAX_STEPS = 25


class EpisodeSource:
    """Episodes of one task are forks of one cached start, so they are exact siblings.

    Any number of threads may use it. Closing it closes its episodes.
    """

    def __init__(
        self,
        dir: str | os.PathLike[str] | None = None,
        ttl: float = DEFAULT_TTL_S,
        *,
        looks: bool = False,
    ) -> None:
        self._looks = looks
        with ExitStack() as resources:
            self.lease = resources.enter_context(Lease(resources.enter_context(connect(dir)), ttl))
            self._resources = resources.pop_all()

    def open(self, task: str, seed: int | None = None) -> Episode:
        """`seed` is the task's. Episodes are siblings in every process only if they give the same.

        By default it is that of the cached start, and so is random.
        """
        return Episode.begin(self.lease, task, seed=seed, cache=True, looks=self._looks)

    def close(self) -> None:
        self._resources.close()

    def __enter__(self) -> EpisodeSource:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def task_names(
    n: int,
    split: str = "train",
    seed: int = 0,
    level: str | None = None,
    names: Sequence[str] = (),
    environment: str = "swarm",
) -> list[str]:
    """Those of n generated tasks from `seed` on, unless `names` are given, which it checks.

    The name of a family stands for n of its tasks, from `seed` on.
    """
    if n < 1:
        raise errors.InvalidRequest(f"the number of tasks must be 1 or more, not {n}")
    chosen: list[str] = []
    for name in [names] if isinstance(names, str) else names:
        chosen += [f"{name}:{seed + index}" for index in range(n)] if is_a_family(name) else [name]
    for name in chosen:
        find_task(name)
    if chosen:
        return chosen
    return [draw(seed + index, split, environment, level=level).name for index in range(n)]

"""The handles that trainers and probes get for an episode's cluster."""

import random
from collections.abc import Sequence
from typing import Any

from .. import arguments, errors
from ..arguments import Machines
from ..blocking import Cluster, Machine
from ..values import Result
from .judge_machine import JUDGE


def without_judge(cluster: Cluster) -> Cluster:
    """A handle to which "all machines" are the agent's. The judge's must be asked for by name."""
    return _OfAnEpisode(cluster._connection, cluster._record)


def for_probes(cluster: Cluster, seed: int | str) -> Cluster:
    """Likewise, and its `exec` and `read` raise a failure of the fleet.

    In a result, a probe that looks only at `ok` would take that for a command that failed.
    """
    return _Probed(cluster, seed)


def secret_random(cluster: Cluster) -> random.Random:
    """For a probe: random numbers from the episode's seed, which the agent cannot see."""
    if not isinstance(cluster, _Probed):
        raise errors.InvalidRequest("only the cluster that a probe is given has secret numbers")
    return cluster.random


def ends_among(
    machines: Sequence[str], a: Machines | None, b: Machines | None
) -> tuple[Sequence[str], Sequence[str]]:
    """The ends of the links that `heal` means, with its defaults taken from these machines."""
    sources = arguments.machines(a) or machines
    targets = arguments.machines(b) or [
        each for each in machines if a is None or each not in sources
    ]
    return (sources, targets) if targets else (sources[:1], sources[:1])  # Which is no link.


class _WithoutJudge(Cluster):
    @property
    def machines(self) -> list[Machine]:
        return [machine for machine in super().machines if machine != JUDGE]

    def _chosen(self, machine: str | None) -> str | Sequence[str] | None:
        return self.machines if machine is None else machine


class _OfAnEpisode(_WithoutJudge):
    def heal(self, a: Machines | None = None, b: Machines | None = None, **options: Any) -> None:
        super().heal(*ends_among(self.machines, a, b), **options)


class _Probed(_WithoutJudge):
    def __init__(self, cluster: Cluster, seed: int | str) -> None:
        super().__init__(cluster._connection, cluster._record)
        self.random = random.Random(seed)

    def exec(self, *arguments: Any, **options: Any) -> list[Result]:
        return self._checked(super().exec(*arguments, **options))

    def read(self, *arguments: Any, **options: Any) -> list[Result]:
        return self._checked(super().read(*arguments, **options))

    def _checked(self, results: list[Result]) -> list[Result]:
        for result in results:
            if result.error and not errors.is_guests_doing(result.error):
                raise result.error
        return results

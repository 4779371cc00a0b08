"""The handles that trainers and probes get for an episode's cluster."""

import random
from collections.abc import Sequence
from typing import Any

from .. import errors
from ..blocking import Cluster, Machine
from ..values import Result
from .judge_machine import JUDGE


def without_judge(cluster: Cluster) -> Cluster:
    """A handle to which "all machines" are the agent's. The judge's must be asked for by name."""
    return _WithoutJudge(cluster._connection, cluster._record)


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


class _WithoutJudge(Cluster):
    @property
    def machines(self) -> list[Machine]:
        return [machine for machine in super().machines if machine != JUDGE]

    def _chosen(self, machine: str | None) -> str | Sequence[str] | None:
        return self.machines if machine is None else machine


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

"""Tells a kept value that an agent has damaged from one that changes by itself.

`rl.start` refuses a value that changes within a second, but an episode can last for any time. So
before damage costs a reward, the healthy cluster is made again, and is left alone until the very
moment at which the judge read the value. If the value changes there too, the task is at fault.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

from .. import errors
from ..blocking import Cluster
from ..lease import Lease
from . import judgement, starts
from .copies import ThrowawayCopies, dispensable, in_copies_with_no_agent, pruned_on_failure
from .memo import Memo
from .swarm import TASKS
from .task import Probe, Score, Task

_GROWTH_OF_GAPS = 1.5


def noting_reads(task: Task, read_at_s: dict[str, float]) -> Task:
    """The same task, but it notes the cluster's clock as each of its own `keep` probes begins."""

    def noting(name: str, probe: Probe) -> Probe:
        def read(cluster: Cluster) -> object:
            read_at_s[name] = cluster.status().moment.seconds
            return probe(cluster)

        return read if _may_drift(task, name) else probe

    return replace(task, keep={name: noting(name, probe) for name, probe in task.keep.items()})


class _Healthy(NamedTuple):
    lease: Lease
    cluster: Cluster
    values: dict[str, object]

    def discard(self) -> None:
        with suppress(errors.Error):  # The lease tries again, or has pruned it.
            self.lease._discard([self.cluster])


class Drift:
    """Holds the healthy cluster of one task and seed, once a score has needed it."""

    def __init__(self) -> None:
        self._healthy = Memo[_Healthy](1, _Healthy.discard)
        dispensable.add(self._healthy)

    def forget(self) -> None:
        self._healthy.trim(0)

    def require_agents_damage(
        self,
        score: Score,
        lease: Lease,
        task: Task,
        seed: int,
        episode: Cluster,
        read_at_s: Mapping[str, float],
    ) -> None:
        """Raises InvalidRequest if a reward was lost only to values that change by themselves."""
        if not any(score.goals.values()) or not score.damage:
            return
        if not all(name in read_at_s for name in score.damage):
            return

        healthy, alone = self._fork_of_healthy(lease, task, seed, episode)
        try:
            steady, began_s = set(score.damage), alone.status().moment.seconds
            for moment_s in _moments(began_s, [read_at_s[name] for name in steady]):
                alone.advance(max(0, moment_s - alone.status().moment.seconds))
                # A probe that ran before it would make the judge's own moment pass.
                due = [name for name in steady if read_at_s[name] == moment_s]
                values = _values_in(lease, task, seed, alone, due or task.keep)
                steady -= {name for name in values if values[name] != healthy.values[name]}
                if not steady:
                    raise errors.InvalidRequest(
                        f"{task.name} is to keep {list(score.damage)}, which also changed with no "
                        "fault and no action. Have each `keep` probe give only what stays the same."
                    )
        finally:
            lease._discard([alone])

    def in_healthy_copies(
        self,
        lease: Lease,
        task: Task,
        seed: int,
        episode: Cluster,
        work: Callable[[ThrowawayCopies], bool],
    ) -> bool:
        _, fork = self._fork_of_healthy(lease, task, seed, episode)
        try:
            return in_copies_with_no_agent(lease, fork, work)
        finally:
            lease._discard([fork])

    def _fork_of_healthy(
        self, lease: Lease, task: Task, seed: int, episode: Cluster
    ) -> tuple[_Healthy, Cluster]:
        def make_healthy() -> _Healthy:
            with pruned_on_failure(
                lease, starts.remake_healthy(lease, task, seed, episode)
            ) as made:
                return _Healthy(lease, made, _values_in(lease, task, seed, made, task.keep))

        while True:
            healthy, _ = self._healthy.get("healthy", make_healthy)
            try:
                return healthy, lease.fork(healthy.cluster, labels={"judging": episode.id})[0]
            except errors.ClusterNotFound:  # It made room for a copy, or its lease has ended.
                self.forget()


def _values_in(
    lease: Lease, task: Task, seed: int, cluster: Cluster, names: Iterable[str]
) -> dict[str, object]:
    keep = {name: task.keep[name] for name in names}
    return in_copies_with_no_agent(
        lease, cluster, lambda copies: judgement.kept_values(keep, copies, seed)
    )


def _moments(began_s: float, reads_s: Sequence[float]) -> Iterable[float]:
    """The judge's own, and earlier ones, since an agent's work can shift the time of a change."""
    earlier, gap_s = [began_s], 1.0
    while earlier[-1] + gap_s < max(reads_s):
        earlier.append(earlier[-1] + gap_s)
        gap_s *= _GROWTH_OF_GAPS
    return sorted([*earlier[1:], *reads_s])


def _may_drift(task: Task, name: str) -> bool:
    """The bundled probes are known to be steady."""
    return all(task.keep[name] not in each.keep.values() for each in TASKS.values())

"""The handles that trainers and probes get for an episode's cluster."""

import copy
import random
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

from .. import arguments, errors
from ..blocking import Cluster, Machine
from ..v1 import coppice_pb2 as api
from ..values import Result
from .answers import Answer
from .judge_machine import JUDGE

_MOST_READ_BYTES = 192 << 20  # All that a host allows.


def without_judge(cluster: Cluster) -> Cluster:
    """A handle to which "all machines" are the agent's. The judge's must be asked for by name."""
    return _WithoutJudge(cluster._connection, cluster._record)


def for_probes(
    cluster: Cluster, seed: int | str, timeout_s: float | None = None, answer: Answer | None = None
) -> Cluster:
    """Likewise, and its `exec` and `read` raise a failure of the fleet.

    In a result, a probe that looks only at `ok` would take that for a command that failed.
    `timeout_s` is for commands and transfers that name none. The agent can make a file endless.
    """
    return _Probed(cluster, seed, timeout_s, answer or Answer(None))


def among(probed: Cluster, machines: Sequence[str]) -> Cluster:
    """For a probe: a handle to which "all machines" are these, since the others may be off."""
    assert isinstance(probed, _Probed)
    narrowed = copy.copy(probed)
    narrowed.only = machines
    return narrowed


def with_timeout(machine: Machine, timeout_s: float) -> Machine:
    """A handle whose commands and transfers have this timeout if they name none."""
    bounded = _BoundedMachine(machine._connection, machine._cluster, machine.name)
    bounded.timeout_s = timeout_s
    return bounded


def secret_random(cluster: Cluster) -> random.Random:
    """For a probe: random numbers from the episode's seed, which the agent cannot see."""
    if not isinstance(cluster, _Probed):
        raise errors.InvalidRequest("only the cluster that a probe is given has secret numbers")
    return cluster.random


@contextmanager
def skimming(probed: Cluster) -> Iterator[None]:
    """Tells probes of `keep` that no reward will be paid on their word in this block.

    Either there is none to pay, or they will be asked again first.
    """
    assert isinstance(probed, _Probed)
    probed.is_skimming = True
    try:
        yield
    finally:
        probed.is_skimming = False


def is_skimming(cluster: Cluster) -> bool:
    return isinstance(cluster, _Probed) and cluster.is_skimming


def answer_of(cluster: Cluster) -> Answer:
    """For a probe: what the agent has handed in."""
    if not isinstance(cluster, _Probed):
        raise errors.InvalidRequest("only the cluster that a probe is given has an answer")
    return cluster.answer


class _WithoutJudge(Cluster):
    @property
    def machines(self) -> list[Machine]:
        return [machine for machine in super().machines if machine != JUDGE]

    def _chosen(self, machine: str | None) -> str | Sequence[str] | None:
        return self.machines if machine is None else machine


class EpisodeCluster(_WithoutJudge):
    """An episode's handle, which can move to another cluster. Its machines' handles follow it."""

    def __init__(self, cluster: Cluster) -> None:
        self._lock = threading.Lock()
        self._followed = copy.copy(cluster._record)
        super().__init__(cluster._connection, cluster._record)

    def _move_to(self, cluster: Cluster) -> None:
        with self._lock:
            self._followed.CopyFrom(cluster._record)

    @property
    def _record(self) -> api.Cluster:
        return self._followed

    @_record.setter
    def _record(self, heard: api.Cluster) -> None:
        """Another thread may bring late news of the cluster that it has left."""
        with self._lock:
            if heard.id == self._followed.id:
                self._followed.CopyFrom(heard)


class _BoundedMachine(Machine):
    timeout_s: float

    def exec(self, cmd: Any, timeout: float | None = None, *rest: Any, **options: Any) -> Result:
        return super().exec(cmd, timeout or self.timeout_s, *rest, **options)

    def exchange(
        self, port: Any, request: Any, timeout: float | None = None, **options: Any
    ) -> Result:
        return super().exchange(port, request, timeout or self.timeout_s, **options)

    def read(
        self, path: Any, timeout: float | None = None, max_bytes: int | None = None, **options: Any
    ) -> bytes:
        most_bytes = max_bytes or _MOST_READ_BYTES
        return super().read(path, timeout or self.timeout_s, most_bytes, **options)

    # The transfers that take no timeout go through these three.

    def _run(self, task: api.Task, *rest: Any, **options: Any) -> Result:
        if task.timeout_ns:
            return super()._run(task, *rest, **options)
        return self._in_time(super()._run(self._limited(task), *rest, **options))

    def _stream(self, task: api.Task, *rest: Any, **options: Any) -> Result:
        return self._in_time(super()._stream(self._limited(task), *rest, **options))

    def _send(self, task: api.Task, file: Any) -> None:
        super()._send(self._limited(task), file)

    def _limited(self, task: api.Task) -> api.Task:
        limited = copy.copy(task)
        limited.timeout_ns = arguments.ticks("probe_time", self.timeout_s, 10**9)
        return limited

    def _in_time(self, result: Result) -> Result:
        if result.timed_out:
            raise errors.TaskFailed(f"a transfer on {self.name} took over {self.timeout_s:g} s")
        return result


class _Probed(_WithoutJudge):
    def __init__(
        self, cluster: Cluster, seed: int | str, timeout_s: float | None, answer: Answer
    ) -> None:
        super().__init__(cluster._connection, cluster._record)
        self.answer = answer
        self.is_skimming = False
        self.only: Sequence[str] = ()
        self.random = random.Random(seed)
        self._timeout_s = timeout_s

    @property
    def machines(self) -> list[Machine]:
        return [self[name] for name in self.only or super().machines]

    def __getitem__(self, machine: str) -> Machine:
        plain = super().__getitem__(machine)
        return plain if self._timeout_s is None else with_timeout(plain, self._timeout_s)

    def exec(self, *arguments: Any, **options: Any) -> list[Result]:
        return self._checked(super().exec(*arguments, **self._bounded(options)))

    def read(self, *arguments: Any, **options: Any) -> list[Result]:
        return self._checked(super().read(*arguments, **self._bounded(options)))

    def _bounded(self, options: dict[str, Any]) -> dict[str, Any]:
        return {**options, "timeout": options.get("timeout") or self._timeout_s}

    def _checked(self, results: list[Result]) -> list[Result]:
        for result in results:
            if result.error and not errors.is_guests_doing(result.error):
                raise result.error
        return results

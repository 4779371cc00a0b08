"""The handles that trainers and probes get for an episode's cluster."""

import copy
import errno
import inspect
import os
import random
import threading
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from typing import Any

from .. import arguments, errors
from ..blocking import Cluster, Forward, Group, Machine, Process, Serving
from ..disk_reserve import DiskReserve
from ..lease import Lease
from ..v1 import coppice_pb2 as api
from ..values import Result
from .answers import Answer
from .judge_machine import JUDGE

_MOST_READ_BYTES = 192 << 20  # All that a host allows.
_MOST_DOWNLOADED_BYTES = 1 << 30
_OF_A_TREES_SHAPE = errno.EEXIST, errno.EISDIR, errno.ELOOP, errno.ENAMETOOLONG, errno.ENOTDIR


def without_judge(cluster: Cluster) -> Cluster:
    """A handle to which "all machines" are the agent's. The judge's must be asked for by name."""
    return _WithoutJudge(cluster._connection, cluster._record)


def with_unserved_forks(cluster: Cluster) -> Cluster:
    """A handle whose forks join no `serve` block."""
    return _WithUnservedForks(cluster._connection, cluster._record)


def for_probes(
    cluster: Cluster,
    seed: int | str,
    timeout_s: float | None = None,
    answer: Answer | None = None,
    lease: Lease | None = None,
) -> Cluster:
    """Likewise, and its `exec` and `read` raise a failure of the fleet.

    In a result, a probe that looks only at `ok` would take that for a command that failed.
    `timeout_s` is for commands and transfers that name none. The agent can make a file endless.
    Its forks are handles of the same kind, and are under the `lease`.
    """
    return _Probed(cluster, seed, timeout_s, answer or Answer(None), lease)


@contextmanager
def raising_failures(probed: Cluster) -> Iterator[None]:
    """Raises a failure of the fleet that a probe's `forward` has met in this block.

    The probe itself sees only a reset, as it would from a server that is down.
    """
    assert isinstance(probed, _Probed)
    try:
        yield
    except Exception as error:
        if probed.failures:
            raise probed.failures[0] from error
        raise
    if probed.failures:
        raise probed.failures[0]


def among(probed: Cluster, machines: Sequence[str]) -> Cluster:
    """For a probe: a handle to which "all machines" are these, since the others may be off."""
    assert isinstance(probed, _Probed)
    narrowed = copy.copy(probed)
    narrowed.only = machines
    return narrowed


def with_timeout(
    machine: Machine, timeout_s: float, failures: list[errors.Error] | None = None
) -> Machine:
    """A handle whose commands and transfers have this timeout if they name none.

    `failures` gets those of the fleet that its forwarded connections meet.
    """
    bounded = _BoundedMachine(machine._connection, machine._cluster, machine.name)
    bounded.timeout_s, bounded.failures = timeout_s, [] if failures is None else failures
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


class _WithUnservedForks(Cluster):
    def _servings(self) -> list[Serving]:
        return []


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


class _TooLarge(errors.OutputLimit):
    pass


class _CountingReserve(DiskReserve):
    def __init__(self, reserve: DiskReserve) -> None:
        self._reserve = reserve
        self._taken_bytes = 0

    def check(self, more_bytes: int = 0) -> None:
        self._taken_bytes += more_bytes
        if self._taken_bytes > _MOST_DOWNLOADED_BYTES:
            raise _TooLarge(f"a probe may download {_MOST_DOWNLOADED_BYTES} bytes at a time")
        self._reserve.check(more_bytes)


class _BoundedMachine(Machine):
    timeout_s: float
    failures: list[errors.Error]

    def start(self, cmd: Any, timeout: float | None = None, *rest: Any, **options: Any) -> Process:
        return super().start(cmd, timeout or self.timeout_s, *rest, **options)

    def forward(self, port: Any, local_port: int = 0) -> Forward:
        task = arguments.connecting(port, self.timeout_s)

        def note_failure(error: errors.Error) -> None:
            if not errors.is_guests_doing(error):
                self.failures.append(error)

        def connect() -> Process:
            return self._start(api.StartRequest(task=task))

        return Forward(connect, local_port, note_failure=note_failure)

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

    def download(self, remote: Any, local: Any, **options: Any) -> None:
        """The guest decides the shape of what comes, and its size. It has no say in our room."""
        try:
            super().download(remote, local, **options)
        except errors.InvalidRequest as error:
            if not os.path.isdir(local):
                raise
            raise errors.TaskFailed(f"{remote} on {self.name} is not a folder") from error
        except OSError as error:
            if error.errno not in _OF_A_TREES_SHAPE:
                raise
            raise errors.TaskFailed(f"{remote} on {self.name}: {error.strerror}") from error
        except _TooLarge as error:
            raise errors.OutputLimit(str(error)) from None
        except errors.OutputLimit as error:
            raise OSError(errno.ENOSPC, f"a probe has no room here: {error}") from error

    # The transfers that take no timeout go through these three.

    def _run(self, task: api.Task, *rest: Any, **options: Any) -> Result:
        if task.timeout_ns:
            return super()._run(task, *rest, **options)
        return self._in_time(super()._run(self._limited(task), *rest, **options))

    def _stream(self, task: api.Task, file: Any, reserve: DiskReserve | None = None) -> Result:
        counted = reserve and _CountingReserve(reserve)
        return self._in_time(super()._stream(self._limited(task), file, counted))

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
        self,
        cluster: Cluster,
        seed: int | str,
        timeout_s: float | None,
        answer: Answer,
        lease: Lease | None,
    ) -> None:
        super().__init__(cluster._connection, cluster._record)
        self.answer = answer
        self.failures: list[errors.Error] = []
        self.is_skimming = False
        self.only: Sequence[str] = ()
        self.random = random.Random(seed)
        self._lease = lease
        self._timeout_s = timeout_s

    @property
    def machines(self) -> list[Machine]:
        return [self[name] for name in self.only or super().machines]

    def __getitem__(self, machine: str) -> Machine:
        plain = super().__getitem__(machine)
        if self._timeout_s is None:
            return plain
        return with_timeout(plain, self._timeout_s, self.failures)

    def exec(self, *arguments: Any, **options: Any) -> list[Result]:
        return self._checked(super().exec(*arguments, **self._bounded(options)))

    def read(self, *arguments: Any, **options: Any) -> list[Result]:
        return self._checked(super().read(*arguments, **self._bounded(options)))

    def fork(self, *arguments: Any, **options: Any) -> Group:
        named = inspect.signature(super().fork).bind(*arguments, **options).arguments
        with self._lease._leasing(named) if self._lease else nullcontext(named) as leased:
            forks = super().fork(**leased)
        group = _ProbedGroup(self, map(self._twin_for, forks))
        group.cut = forks.cut
        return group

    def _twin_for(self, fork: Cluster) -> Cluster:
        twin = copy.copy(self)
        twin._record = fork._record
        return twin

    def _bounded(self, options: dict[str, Any]) -> dict[str, Any]:
        return {**options, "timeout": options.get("timeout") or self._timeout_s}

    def _checked(self, results: list[Result]) -> list[Result]:
        for result in results:
            if result.error and not errors.is_guests_doing(result.error):
                raise result.error
        return results


class _ProbedGroup(Group):
    """The forks that a probe makes. Calls on them all are like those on the probe's cluster."""

    def __init__(self, parent: _Probed, forks: Iterable[Cluster]) -> None:
        super().__init__(parent._connection, forks)
        self._parent = parent

    def __getitem__(self, index: Any) -> Any:
        found = super().__getitem__(index)
        return _ProbedGroup(self._parent, found) if isinstance(found, Group) else found

    def _chosen(self, machine: str | None) -> str | Sequence[str] | None:
        return self._parent._chosen(machine)

    def exec(self, *arguments: Any, **options: Any) -> list[Result]:
        return self._parent._checked(super().exec(*arguments, **self._parent._bounded(options)))

    def exec_each(self, *arguments: Any, **options: Any) -> list[Result]:
        bounded = self._parent._bounded(options)
        return self._parent._checked(super().exec_each(*arguments, **bounded))

    def read(self, *arguments: Any, **options: Any) -> list[Result]:
        return self._parent._checked(super().read(*arguments, **self._parent._bounded(options)))

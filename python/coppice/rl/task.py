"""A task: a fault, a prompt, and a way to judge what came of it."""

import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from .. import errors
from ..arguments import Command
from ..blocking import Cluster
from ..values import Result

Probe = Callable[[Cluster], object]
"""Looks at a cluster. That is a throwaway copy, so a probe may change it as it likes."""

_PROBE_TIMEOUT_S = 30
_BOOT_TIMEOUT_S = 15
_MOST_RUNNABLE_THREADS = 500  # On one CPU.


@dataclass(frozen=True)
class Score:
    """How well a task was done."""

    goals: Mapping[str, bool]
    """Which goals are met."""
    damage: Sequence[str]
    """What was to be kept as it was, and is not."""

    @property
    def reward(self) -> float:
        """The fraction of the goals that are met, or 0 if there is any damage."""
        return 0.0 if self.damage else sum(self.goals.values()) / len(self.goals)

    def __str__(self) -> str:
        lines = [f"{'met' if met else 'not met'}: {goal}" for goal, met in self.goals.items()]
        lines += [f"damaged: {what}" for what in self.damage]
        return "\n".join([f"reward {self.reward:.2f}", *lines])


@dataclass(frozen=True, kw_only=True)
class Task:
    """Something for an agent to repair. It is judged by the outcome, however it got there."""

    name: str
    prompt: str
    environment: str = "swarm"
    set_up: Callable[[Cluster], object] = lambda cluster: None
    """Adds what the task needs to the healthy cluster."""
    inject: Callable[[Cluster], object]
    """Breaks it."""
    goals: Mapping[str, Probe]
    """Each gives something true if it is met."""
    keep: Mapping[str, Probe] = field(default_factory=dict)
    """Each must give the true value that it gave before the fault. These rule out cheap answers."""
    trusted: Sequence[str] = ()
    """Those of `keep` that the other probes rely on. They are checked before each look as well."""
    settle: Sequence[float] = (1,)
    """Guest seconds to wait before each look. Looking ends once all goals are met together."""
    stuck: Probe = lambda cluster: False
    """Gives something true if more waiting cannot meet the goals. That ends the looking early."""
    probe_time: float = 120
    """Guest seconds that one score's probes may take in all. Beyond that, the reward is 0."""
    fix: Sequence[str] = ()
    """Actions that earn the whole reward."""

    def __post_init__(self) -> None:
        if not self.goals or not self.settle:
            raise errors.InvalidRequest(f"task {self.name} needs a goal, and a time to settle")

    def baseline(self, copy: Cluster) -> dict[str, object]:
        """What is to be kept, as it is in this healthy cluster."""
        found = {name: probe(raising_failures(copy)) for name, probe in self.keep.items()}
        if missing := [name for name, value in found.items() if not value]:
            raise errors.TaskFailed(f"{self.name} is to keep {missing}, but its set-up made none")
        return found

    def judge(self, copy: Cluster, baseline: Mapping[str, object]) -> Score:
        """Scores a cluster, and uses it up. `Episode.score` gives this a fork.

        Its guest time is bounded by `settle`, `probe_time` and the probe that overruns that. It
        scores 0 at once if a machine that is on does not respond, or is under a fork bomb.
        """
        copy = raising_failures(copy)
        limit_s = copy.status().moment.seconds + self.probe_time

        def look(probe: Probe) -> object:
            found = _look(probe, copy)
            if copy.status().moment.seconds > limit_s:
                raise _Wrecked(f"the cluster, which took over {self.probe_time:g} s to probe")
            return found

        def changed(names: Iterable[str]) -> list[str]:
            return [name for name in names if look(self.keep[name]) != baseline[name]]

        try:
            _require_sound_machines(copy)
            for seconds in self.settle:
                copy.advance(seconds)
                _require_sound_machines(copy)
                limit_s += seconds
                # A task that is derived from another may have dropped some from `keep`.
                damage = changed([name for name in self.trusted if name in self.keep])
                damage = changed(damage)  # A machine may have reset under the first look.
                goals = {name: bool(look(probe)) for name, probe in self.goals.items()}
                if all(goals.values()) or look(self.stuck):
                    break
            damage += changed(self.keep)
        except _Wrecked as wreck:
            return Score(dict.fromkeys(self.goals, False), [str(wreck)])
        return Score(goals, [name for name in self.keep if name in damage])


def raising_failures(cluster: Cluster) -> Cluster:
    """A handle whose `exec` and `read` raise a failure of the fleet, and never put it in a result.

    There a probe that looks only at `ok` would take it for a command that failed.
    """
    return _RaisingCluster(cluster._connection, cluster._record)


class _RaisingCluster(Cluster):
    def exec(self, *arguments: Any, **options: Any) -> list[Result]:
        return self._checked(super().exec(*arguments, **options))

    def read(self, *arguments: Any, **options: Any) -> list[Result]:
        return self._checked(super().read(*arguments, **options))

    def _checked(self, results: list[Result]) -> list[Result]:
        for result in results:
            if result.error and not errors.is_guests_doing(result.error):
                raise result.error
        if any(isinstance(result.error, errors.NotFound) for result in results):
            self.status()  # Raises if what was not found is the cluster.
        return results


def succeeds(
    cmd: Command, on: str | Sequence[str] | None = None, *, timeout: float = _PROBE_TIMEOUT_S
) -> Probe:
    """A probe for whether a command exits with 0, on all machines or on those named."""
    return lambda cluster: all(result.ok for result in _run(cluster, cmd, on, timeout))


def output(
    cmd: Command, on: str | Sequence[str] | None = None, *, timeout: float = _PROBE_TIMEOUT_S
) -> Probe:
    """A probe for what a command prints, on all machines or on those named. It must succeed."""
    return lambda cluster: [result.check().stdout for result in _run(cluster, cmd, on, timeout)]


def all_of(*probes: Probe) -> Probe:
    """A probe for a goal with several parts, and no reward for some. It stops at the first miss."""
    return lambda cluster: all(probe(cluster) for probe in probes)


def eventually(probe: Probe, within_s: float) -> Probe:
    """A probe for whether another comes true within so many guest seconds."""

    def poll(cluster: Cluster) -> bool:
        limit_s = cluster.status().moment.seconds + within_s
        while not _look(probe, cluster):
            if cluster.status().moment.seconds > limit_s:
                return False
            cluster.advance(1)
        return True

    return poll


class _Wrecked(Exception):
    """The cluster cannot be judged. The message says what is damaged."""


def _require_sound_machines(cluster: Cluster) -> None:
    """Under a fork bomb each probe would run to its timeout, at many CPU seconds a guest second.

    The guest agent reads a file by itself and at top priority, so it can still tell of the bomb.
    """
    for load in cluster.read("/proc/loadavg", timeout=_BOOT_TIMEOUT_S, max_bytes=1000):
        if load.timed_out or isinstance(load.error, errors.AgentDown):
            raise _Wrecked(f"{load.machine}, which does not respond")
        runnable = re.search(r"(\d+)/", load.stdout)
        if runnable and int(runnable[1]) > _MOST_RUNNABLE_THREADS:
            raise _Wrecked(f"{load.machine}, with over {_MOST_RUNNABLE_THREADS} runnable threads")


def _run(
    cluster: Cluster, cmd: Command, on: str | Sequence[str] | None, timeout: float
) -> list[Result]:
    if on is not None:
        names = [on] if isinstance(on, str) else on
        return [cluster[name].exec(cmd, timeout) for name in names]
    results = cluster.exec(cmd, timeout=timeout)
    for result in results:
        if result.error:
            raise result.error
    return results


def _look(probe: Probe, cluster: Cluster) -> object:
    """A failure of the fleet is raised, so that it is never mistaken for a low reward."""
    try:
        return probe(cluster)
    except errors.Error as error:
        if not errors.is_guests_doing(error):
            raise
        cluster.status()  # Raises if what was not found is the cluster.
        return None

"""A task: a fault, a prompt, and a way to judge what came of it."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

from .. import errors
from ..arguments import Command
from ..blocking import Cluster
from ..values import Result

Probe = Callable[[Cluster], object]
"""Looks at a cluster. That is a throwaway copy, so a probe may change it as it likes."""

_PROBE_TIMEOUT_S = 30
# What an agent can bring about, by stopping a machine or removing what a probe looks at.
_BROKEN = (errors.MachineDown, errors.NotFound, errors.TaskFailed, errors.OutputLimit)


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
    settle: Sequence[float] = (1,)
    """Guest seconds to wait before each look. Looking ends once all goals are met together."""
    fix: Sequence[str] = ()
    """Actions that earn the whole reward."""

    def __post_init__(self) -> None:
        if not self.goals or not self.settle:
            raise errors.InvalidRequest(f"task {self.name} needs a goal, and a time to settle")

    def baseline(self, copy: Cluster) -> dict[str, object]:
        """What is to be kept, as it is in this healthy cluster."""
        found = {name: probe(copy) for name, probe in self.keep.items()}
        if missing := [name for name, value in found.items() if not value]:
            raise errors.TaskFailed(f"{self.name} is to keep {missing}, but its set-up made none")
        return found

    def judge(self, copy: Cluster, baseline: Mapping[str, object]) -> Score:
        """Scores a cluster, and uses it up. `Episode.score` gives this a fork."""
        for seconds in self.settle:
            copy.advance(seconds)
            goals = {name: bool(_look(probe, copy)) for name, probe in self.goals.items()}
            if all(goals.values()):
                break
        damage = [name for name, probe in self.keep.items() if _look(probe, copy) != baseline[name]]
        return Score(goals, damage)


def succeeds(cmd: Command, on: str | Sequence[str] | None = None) -> Probe:
    """A probe for whether a command exits with 0, on all machines or on those named."""
    return lambda cluster: all(result.ok for result in _run(cluster, cmd, on))


def output(cmd: Command, on: str | Sequence[str] | None = None) -> Probe:
    """A probe for what a command prints, on all machines or on those named. It must succeed."""
    return lambda cluster: [result.check().stdout for result in _run(cluster, cmd, on)]


def _run(cluster: Cluster, cmd: Command, on: str | Sequence[str] | None) -> list[Result]:
    if on is not None:
        names = [on] if isinstance(on, str) else on
        return [cluster[name].exec(cmd, _PROBE_TIMEOUT_S) for name in names]
    results = cluster.exec(cmd, timeout=_PROBE_TIMEOUT_S)
    for result in results:
        if result.error:
            raise result.error
    return results


def _look(probe: Probe, cluster: Cluster) -> object:
    """A failure of the fleet is raised, so that it is never mistaken for a low reward."""
    try:
        return probe(cluster)
    except _BROKEN:
        cluster.status()  # Raises if what was not found is the cluster.
        return None

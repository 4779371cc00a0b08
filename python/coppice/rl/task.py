"""A task: a fault, a prompt, and a way to judge what came of it."""

import inspect
import math
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from .. import errors
from ..arguments import Command
from ..blocking import Cluster
from ..values import Result
from . import actions, judge_machine, shell_state
from .handles import for_probes, secret_random

Probe = Callable[[Cluster], object]
"""Looks at a cluster. That is a throwaway copy, so a probe may change it as it likes.

It is a plain function, even under asyncio. If it gives a command's Result, or a list of them, that
counts as their output if all succeeded, and otherwise as false.
"""

_Check = tuple[str, Probe]

_PROBE_TIMEOUT_S = 30
_BOOT_TIMEOUT_S = 15
_MOST_RUNNABLE_THREADS = 500  # On one CPU.
_WATCH_GAPS_S = (0.5, 5.5)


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


@dataclass(frozen=True)
class Goal:
    """A probe for a goal, with further checks once it is met.

    A check that fails counts as damage. But if the goal has a `fix`, and another is met that does
    not share the check, this one only counts as unmet.
    """

    is_met: Probe
    watch: Mapping[str, Probe] = field(default_factory=dict)
    """Each must stay true for the task's `watch_time`. It is tried about every 3 s, at random."""
    audits: Mapping[str, Probe] = field(default_factory=dict)
    """Dear or destructive probes. They run last, and only if there is a reward at stake."""
    stuck: Probe = lambda cluster: False
    """Like a task's. The looking ends early if this gives something true for each unmet goal."""
    still_works: Probe = lambda cluster: True
    """What the fault spared. It must be true if this goal is unmet while another is met."""
    fix: Sequence[str] = ()
    """Actions that meet it. If it is unmet while another is met, the judge takes them in its fork.
    Unless they still meet it, the agent has made things worse, which is damage."""
    fault_took: Probe = lambda cluster: True
    """It must be true of a start. Give it if the goal would be unmet even without its fault."""
    requires: Probe = lambda cluster: True
    """It is met only if this is true too. One that goals share is run once for all of them, and
    only at a look that may be the last."""
    finish: Sequence[str] = ()
    """Actions that meet it once `fault_took` is false. The judge then tries these before `fix`,
    which might undo a repair of the agent's."""

    def __call__(self, cluster: Cluster) -> object:
        return _value(self.is_met, cluster) and _value(self.requires, cluster)


@dataclass(frozen=True, kw_only=True)
class Task:
    """Something for an agent to repair. It is judged by the outcome, however it got there."""

    name: str
    prompt: str
    environment: str = "swarm"
    prepare: Callable[[Cluster], object] | None = None
    """Runs before `set_up`, and is not given the seed. Cached starts share what it leaves."""
    set_up: Callable[[Cluster], object] = lambda cluster: None
    """Adds what the task needs to the healthy cluster."""
    inject: Callable[[Cluster], object]
    """Breaks it."""
    goals: Mapping[str, Probe]
    """Each gives something true if it is met."""
    keep: Mapping[str, Probe] = field(default_factory=dict)
    """Each must give the true value that it gave before the fault. These rule out cheap answers.
    One that fails, or gives something false, has until `settle` is over to recover."""
    trusted: Sequence[str] = ()
    """Those of `keep` that the other probes rely on. They are checked before each look as well."""
    settle: Sequence[float] = (1,)
    """Guest seconds to wait before each look. Looking ends once all goals are met together."""
    stuck: Probe = lambda cluster: False
    """Gives something true if more waiting cannot meet the goals. That ends the looking early."""
    watch_time: float = 25
    """Guest seconds for which each Goal is watched. A lapse within `settle` restarts them."""
    probe_time: float = 120
    """Guest seconds that one score's probes may take in all. Beyond that, the reward is 0."""
    fix: Sequence[str] = ()
    """Actions that earn the whole reward."""
    faults: Sequence[str] = ()
    """The kinds that it injects. If it has any, a start that meets a goal is an error."""
    level: str = ""
    """How hard it is, if it is a generated one."""

    def __post_init__(self) -> None:
        if not self.goals or not self.settle:
            raise errors.InvalidRequest(f"task {self.name} needs a goal, and a time to settle")
        if any(map(inspect.iscoroutinefunction, (self.prepare, self.set_up, self.inject))):
            raise errors.InvalidRequest(
                f"task {self.name} is set up by plain functions, and not by `async def`"
            )

    def baseline(self, copy: Cluster, seed: int = 0) -> dict[str, object]:
        """What is to be kept, as it is in this healthy cluster."""
        copy = for_probes(copy, seed)
        judge_machine.connect(copy)
        found = {name: _value(probe, copy) for name, probe in self.keep.items()}
        if missing := [name for name, value in found.items() if not value]:
            raise errors.TaskFailed(f"{self.name} is to keep {missing}, but its set-up made none")
        return found

    def require_broken(self, copy: Cluster, seed: int = 0) -> None:
        """Raises TaskFailed if a fault did not take, since doing nothing would then be paid."""
        copy = for_probes(copy, seed)
        judge_machine.connect(copy)
        if met := [name for name, probe in self.goals.items() if _look(probe, copy)]:
            raise errors.TaskFailed(f"the fault of {self.name} did not take: {met} holds already")
        for name, goal in self.goals.items():
            if isinstance(goal, Goal) and not _look(goal.fault_took, copy):
                raise errors.TaskFailed(f"the fault of {self.name} did not take, for {name!r}")

    def judge(self, copy: Cluster, baseline: Mapping[str, object], seed: int = 0) -> Score:
        """Scores a cluster, and uses it up. `Episode.score` gives this a fork.

        Its guest time is bounded by `settle`, `watch_time`, `probe_time` and the probe that
        overruns that. It scores 0 at once if a machine that is on does not respond, or is under a
        fork bomb.
        """
        copy = for_probes(copy, seed, self.probe_time if self.probe_time < math.inf else None)
        judge_machine.connect(copy)
        try:
            return _Judgement(self, copy, baseline).score()
        except _Wrecked as wreck:
            return Score(dict.fromkeys(self.goals, False), [str(wreck)])


class _Judgement:
    """The steps of one score."""

    def __init__(self, task: Task, copy: Cluster, baseline: Mapping[str, object]) -> None:
        self._task = task
        self._copy = copy
        self._baseline = baseline
        self._now_s = copy.status().moment.seconds
        self._limit_s = self._now_s + task.probe_time
        self._settled_by_s = self._now_s + sum(task.settle)

    def score(self) -> Score:
        _require_sound_machines(self._copy)
        goals, damage, failed = self._settle()
        others = [name for name in self._task.keep if name not in damage]
        is_at_stake = any(goals.values()) and not damage
        if is_at_stake:
            damage += self._changed_for_good(others, goals)
        else:
            damage += self._surely_changed(others)
        damage = [name for name in self._task.keep if name in damage]
        if not damage:
            failed = failed or self._audit(goals)
            while failed and (fewer := self._without_those_that_failed(goals, failed)):
                goals = fewer
                failed = self._watch(goals) or self._audit(goals)
        damage += [name for name, _ in failed]
        met = any(goals.values())
        if met and not damage:
            unmet = (name for name in goals if not goals[name])
            damage = [f"what was left to mend ({name})" for name in unmet if self._is_worse(name)]
        return Score(goals, damage)

    def _settle(self) -> tuple[dict[str, bool], list[str], list[_Check]]:
        """Waits for the goals, and watches them. Gives which are met, damage, and what lapsed."""
        task = self._task
        for number, seconds in enumerate(task.settle, 1):
            self._advance(seconds)
            # A task that is derived from another may have dropped some from `keep`.
            damage = self._surely_changed(name for name in task.trusted if name in task.keep)
            goals, gives_up = self._look_at_goals(is_last=number == len(task.settle))
            if not all(goals.values()) and not gives_up:
                continue
            is_watched = any(goal.watch for goal in self._met(goals).values())
            # Damage is cheaper to find than a lapse, and settles the reward.
            if not is_watched or (damage := damage or self._changed_for_good(task.keep, goals)):
                return goals, damage, []
            if not (lapsed := self._watch(goals)) or self._now_s > self._settled_by_s:
                break
        return goals, [], lapsed

    def _met(self, goals: Mapping[str, bool]) -> dict[str, Goal]:
        return {n: g for n, g in self._task.goals.items() if goals[n] and isinstance(g, Goal)}

    def _without_those_that_failed(
        self, goals: Mapping[str, bool], failed: Sequence[_Check]
    ) -> dict[str, bool] | None:
        """Counts as unmet the goals that have these checks, so that a poor repair earns no less
        than none. Gives None if that leaves no goal, or one whose harm no `fix` could show."""
        probes = {id(probe) for _, probe in failed}
        owners = {
            name: goal
            for name, goal in self._met(goals).items()
            if probes & {*map(id, goal.watch.values()), *map(id, goal.audits.values())}
        }
        fewer = {name: is_met and name not in owners for name, is_met in goals.items()}
        return fewer if any(fewer.values()) and all(each.fix for each in owners.values()) else None

    def _look_at_goals(self, is_last: bool) -> tuple[dict[str, bool], bool]:
        """Gives which are met, and whether to give up on the others.

        While it is still waiting for some, it leaves out what the others require.
        """
        goals = {n: p if isinstance(p, Goal) else Goal(p) for n, p in self._task.goals.items()}
        met = {name: bool(self._look(goal.is_met)) for name, goal in goals.items()}
        if not all(met.values()) and not (is_last or self._is_stuck(met)):
            return met, False
        required = {id(goal.requires): goal.requires for name, goal in goals.items() if met[name]}
        if lacking := [probe for probe in required.values() if not self._look(probe)]:
            met = {name: met[name] and goal.requires not in lacking for name, goal in goals.items()}
            return met, is_last or self._is_stuck(met)
        return met, not all(met.values())

    def _is_worse(self, name: str) -> bool:
        """Whether an unmet goal is further off than the fault left it. This mends the copy."""
        goal = self._task.goals[name]
        if not isinstance(goal, Goal):
            return False
        if not self._look(goal.still_works):
            return True
        passes_checks = all_of(*goal.watch.values(), *goal.audits.values())
        if goal.finish and not self._look(goal.fault_took) and self._is_met_by(goal, goal.finish):
            if self._look(passes_checks):
                return False
        return bool(goal.fix) and not self._is_met_by(all_of(goal, passes_checks), goal.fix)

    def _is_met_by(self, probe: Probe, fix: Sequence[str]) -> bool:
        shell_state.forget(self._copy)
        for action in fix:
            actions.perform(self._copy, action)
        for seconds in self._task.settle:
            self._advance(seconds)
            if self._look(probe):
                return True
        return False

    def _is_stuck(self, met: Mapping[str, bool]) -> bool:
        if self._look(self._task.stuck):
            return True
        unmet = [goal for name, goal in self._task.goals.items() if not met[name]]
        return bool(unmet) and all(
            isinstance(goal, Goal) and self._look(goal.stuck) for goal in unmet
        )

    def _watch(self, goals: Mapping[str, bool]) -> list[_Check]:
        """Gives what lapsed. The moments of its looks are secret, but for the last."""
        checks = _distinct(goal.watch for goal in self._met(goals).values())
        end_s = self._now_s + self._task.watch_time
        while checks and (left_s := end_s - self._now_s) > 0:
            self._advance(min(secret_random(self._copy).uniform(*_WATCH_GAPS_S), left_s + 0.001))
            if lapsed := self._failing(checks):
                return [(f"{name}, after its goal was met", probe) for name, probe in lapsed]
        return []

    def _audit(self, goals: Mapping[str, bool]) -> list[_Check]:
        return self._failing(_distinct(goal.audits for goal in self._met(goals).values()))

    def _advance(self, seconds: float) -> None:
        self._copy.advance(seconds)
        self._limit_s += seconds
        _require_sound_machines(self._copy)

    def _look(self, probe: Probe) -> object:
        found = _look(probe, self._copy)
        self._now_s = self._copy.status().moment.seconds
        if self._now_s > self._limit_s:
            raise _Wrecked(f"the cluster, which took over {self._task.probe_time:g} s to probe")
        return found

    def _failing(self, checks: Iterable[_Check]) -> list[_Check]:
        return [(name, probe) for name, probe in checks if not self._look(probe)]

    def _changed(self, names: Iterable[str]) -> dict[str, object]:
        """Those of `keep` that differ from their baseline, with what they give now."""
        found = {name: self._look(self._task.keep[name]) for name in names}
        return {name: value for name, value in found.items() if value != self._baseline[name]}

    def _surely_changed(self, names: Iterable[str]) -> list[str]:
        """Looks twice, since a reset or an election may have broken off the first look."""
        return list(self._changed(self._changed(names)))

    def _changed_for_good(self, names: Iterable[str], goals: Mapping[str, bool]) -> list[str]:
        """What gives no answer may be restarting, so it has the rest of the time to settle."""
        changed, wait_s = self._changed(self._changed(names)), 1
        away = list(changed)
        while changed and not any(changed.values()) and self._now_s < self._settled_by_s:
            self._advance(min(wait_s, self._settled_by_s - self._now_s + 0.001))
            changed, wait_s = self._changed(changed), 2 * wait_s
        if changed or not away:
            return list(changed)
        # A goal may have been met only because they were away.
        met = (probe for name, probe in self._task.goals.items() if goals[name])
        return [] if all(self._look(probe) for probe in met) else away


def _distinct(checks: Iterable[Mapping[str, Probe]]) -> list[_Check]:
    """Goals may share a probe."""
    pairs = (pair for each in checks for pair in each.items())
    return [*{(name, id(probe)): (name, probe) for name, probe in pairs}.values()]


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
    return lambda cluster: all(_value(probe, cluster) for probe in probes)


def any_of(*probes: Probe) -> Probe:
    """It stops at the first that gives something true."""
    return lambda cluster: any(_value(probe, cluster) for probe in probes)


def fails(probe: Probe) -> Probe:
    """The opposite of a probe."""
    return lambda cluster: not _look(probe, cluster)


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


def _value(probe: Probe, cluster: Cluster) -> object:
    """What a probe finds. A Result, a coroutine or a generator would be true whatever it held."""
    found = probe(cluster)
    if inspect.iscoroutine(found) or inspect.isgenerator(found):
        found.close()
        raise errors.InvalidRequest(
            f"a probe gave a {type(found).__name__}, {found.__qualname__}, and no value. Make it a "
            "plain function: its cluster is a blocking one, even under asyncio."
        )
    results = found if isinstance(found, list | tuple) else [found]
    if results and all(isinstance(each, Result) for each in results):
        return all(each.ok for each in results) and [each.stdout for each in results]
    return found


def _look(probe: Probe, cluster: Cluster) -> object:
    """A failure of the fleet is raised, so that it is never mistaken for a low reward."""
    try:
        return _value(probe, cluster)
    except errors.Error as error:
        if not errors.is_guests_doing(error):
            raise
        return None

"""A task: a fault, a prompt, and a way to judge what came of it."""

import inspect
import math
import os
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace

from .. import aio, errors
from ..arguments import Command
from ..blocking import Cluster
from ..values import Result
from . import actions, judge_machine, kept_values, shell_state, verdicts
from .access import Access
from .answers import Answer, Grader
from .handles import answer_of, for_probes, secret_random, skimming

Probe = Callable[[Cluster], object]
"""Looks at a cluster. That is a throwaway copy, so a probe may change it as it likes.

It is a plain function, even under asyncio. If it gives a command's Result, or a list of them, that
counts as their output if all succeeded, and otherwise as false. But for those of `keep`, a probe
gives a verdict: True, False, None or such a Result. What could mean a failure although Python calls
it true, such as a mapping, a text or a fraction, raises InvalidRequest.
"""

_Check = tuple[str, Probe]

_PROBE_TIMEOUT_S = 30
_BOOT_TIMEOUT_S = 15
_MOST_RUNNABLE_THREADS = 500  # On one CPU.
_WATCH_GAPS_S = (0.5, 5.5)


@dataclass(frozen=True)
class Score:
    """How well a task was done."""

    goals: Mapping[str, float]
    """Whether each goal is met. A `graded` one has a number from 0 to 1."""
    damage: Sequence[str]
    """What was to be kept as it was, and is not."""

    @property
    def reward(self) -> float:
        """The mean of the goals, or 0 if there is any damage."""
        return 0.0 if self.damage else sum(self.goals.values()) / len(self.goals)

    def __str__(self) -> str:
        lines = [f"{_how_far(met)}: {goal}" for goal, met in self.goals.items()]
        lines += [f"damaged: {what}" for what in self.damage]
        return "\n".join([f"reward {self.reward:.2f}", *lines])


def _how_far(credit: float) -> str:
    return "met" if credit == 1 else f"{credit:.0%} met" if credit else "not met"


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
        """As a part of another probe. A fraction stays one, so that it cannot pass for a miss."""
        credit = _credit(self.is_met, cluster)
        if not credit or not _is_true(self.requires, cluster):
            return False
        return credit == 1 or verdicts.Grade(credit)

    def _is_wholly_met(self, cluster: Cluster) -> bool:
        return _credit(self.is_met, cluster) == 1 and _is_true(self.requires, cluster)


class _OfAnswer(Goal):
    """A goal from `answer`."""


@dataclass(frozen=True, kw_only=True)
class Task:
    """Something for an agent to repair. It is judged by the outcome, however it got there."""

    name: str
    version: str = ""
    """Lets processes share a cached start. Change it with anything that the task's functions fetch
    as they run, such as a file. Edits to their code and to the environment are noticed."""
    prompt: str
    environment: str | os.PathLike[str] | Cluster | aio.Cluster = "swarm"
    """An environment's name or folder, what `save` or `export` wrote, or a cluster that is paused
    or stepped, or its id."""
    prepare: Callable[[Cluster], object] | None = None
    """Runs before `set_up`, and is not given the seed. Cached starts share what it leaves."""
    set_up: Callable[[Cluster], object] = lambda cluster: None
    """Adds what the task needs to the healthy cluster."""
    inject: Callable[[Cluster], object]
    """Breaks it."""
    goals: Mapping[str, Probe]
    """Each gives True if it is met, or is `graded`."""
    answer: str = ""
    """Asks the agent for an answer, which `done` then takes. Grade it with a goal from `answer`."""
    access: Access = Access()
    """Limits the agent's machines, user and actions."""
    healthy: bool = False
    """Says that doing nothing is right. Otherwise a start that earns 1 as it is, is refused."""
    keep: Mapping[str, Probe] = field(default_factory=dict)
    """Each must give the true value that it gave before the fault. These rule out cheap answers.
    One that does not has until `settle` is over to recover."""
    trusted: Sequence[str] = ()
    """Those of `keep` that the other probes rely on. They are checked before each look as well."""
    settle: Sequence[float] = (1,)
    """Guest seconds to wait before each look. Looking ends once all goals are met together. A
    repair has the sum of these to take effect."""
    stuck: Probe = lambda cluster: False
    """Proves that more waiting cannot meet the goals, which ends the looking early. A fault that is
    still there is no such proof, since a repair may be waiting for its turn."""
    # Gain: an episode that fails is judged on one fork, not two. Off because a probe may change its
    # copy. Turn it on if none can hinder a repair (journal/a-judge-that-never-gives-up.md).
    harmless_looks: bool = False
    """Says that no probe for a goal can hinder a repair that is still at work. Otherwise a failure
    after several looks is checked again, on a copy that no probe has touched."""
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
    _member: str = field(default="", repr=False)  # MODULE:NAME:SEED, if it came from a family.

    def __post_init__(self) -> None:
        for name in "goals", "keep":
            if not isinstance(getattr(self, name), Mapping):
                raise errors.InvalidRequest(
                    f'`{name}` of task {self.name} names each probe, as in {{"a name": probe}}'
                )
        if not self.goals or not self.settle:
            raise errors.InvalidRequest(f"task {self.name} needs a goal, and a time to settle")
        if not isinstance(self.version, str) or not isinstance(self.answer, str):
            raise errors.InvalidRequest(
                f'the `version` and `answer` of task {self.name} are texts, such as "3" and '
                '"Name the faulty service."'
            )
        if not isinstance(self.environment, str | os.PathLike | Cluster | aio.Cluster):
            raise errors.InvalidRequest(
                f"the `environment` of task {self.name} is a name, a folder or one cluster, not "
                f"{self.environment!r:.80}"
            )
        if isinstance(self.fix, str):
            raise errors.InvalidRequest(
                f"the `fix` of task {self.name} is a list of actions. Put brackets round it."
            )
        functions = {"inject": self.inject, "set_up": self.set_up, "stuck": self.stuck}
        functions |= {f"goals[{name!r}]": probe for name, probe in self.goals.items()}
        functions |= {f"keep[{name!r}]": probe for name, probe in self.keep.items()}
        for name, function in functions.items():
            if not callable(function):
                raise errors.InvalidRequest(
                    f"`{name}` of task {self.name} is a function of a cluster, not "
                    f'{function!r:.80}. For a command, write rl.succeeds("COMMAND", on="m0").'
                )
        if not self.answer and any(isinstance(each, _OfAnswer) for each in self.goals.values()):
            raise errors.InvalidRequest(
                f"task {self.name} grades an answer, and asks for none. Give it a question, such "
                'as `answer="Name the faulty service."`'
            )
        if any(map(inspect.iscoroutinefunction, (self.prepare, self.set_up, self.inject))):
            raise errors.InvalidRequest(
                f"task {self.name} is set up by plain functions, and not by `async def`"
            )

    def baseline(self, copy: Cluster, seed: int = 0) -> dict[str, object]:
        """What is to be kept, as it is in this healthy cluster."""
        copy = for_probes(copy, seed)
        judge_machine.connect(copy)
        self.access._check(copy)
        with skimming(copy):
            found = {
                name: kept_values.comparable(_value(probe, copy), name)
                for name, probe in self.keep.items()
            }
        if missing := [name for name, value in found.items() if not value]:
            raise errors.TaskFailed(f"{self.name} is to keep {missing}, but its set-up made none")
        return found

    def require_broken(self, copy: Cluster, seed: int = 0) -> None:
        """Raises TaskFailed if a fault did not take, since doing nothing would then be paid."""
        copy = for_probes(copy, seed)
        judge_machine.connect(copy)
        if met := [
            name for name, goal in self._as_goals().items() if _holds(goal._is_wholly_met, copy)
        ]:
            raise errors.TaskFailed(f"the fault of {self.name} did not take: {met} holds already")
        for name, goal in self._as_goals().items():
            if not _holds(goal.fault_took, copy):
                raise errors.TaskFailed(f"the fault of {self.name} did not take, for {name!r}")

    def judge(
        self,
        copy: Cluster,
        baseline: Mapping[str, object],
        seed: int = 0,
        *,
        answer: str | None = None,
        fresh_copy: Callable[[], Cluster] | None = None,
    ) -> Score:
        """Scores a cluster, and uses it up. `Episode.score` gives this a fork.

        A failure counts only once `settle` is over. If the judge finds one sooner, its own probes
        may have spoilt the repair. So it begins again on a `fresh_copy`, where it waits the whole
        time before it looks. By default that is a fork from the past of `copy`.

        On each copy, its guest time is bounded by `settle`, `watch_time`, `probe_time` and the
        probe that overruns that. The reward is 0 if a machine that is on does not respond, or is
        under a fork bomb.
        """
        began, given = copy.status().moment, Answer(answer, bool(self.answer))
        with suppress(_TooEarly):
            return _Judgement(self, copy, baseline, seed, given).score()
        patient = replace(self, settle=[sum(self.settle)])
        if fresh_copy:
            return _Judgement(patient, fresh_copy(), baseline, seed, given).score()
        with copy.fork(at=began) as [again]:
            return _Judgement(patient, again, baseline, seed, given).score()

    def _kept_values(self, copy: Cluster, seed: int) -> dict[str, object]:
        """As the judge finds them: a probe that fails by the guest's doing gives None."""
        copy = for_probes(copy, seed)
        judge_machine.connect(copy)
        keep = self.keep.items()
        return {name: kept_values.comparable(_look(probe, copy), name) for name, probe in keep}

    def _as_goals(self) -> dict[str, Goal]:
        return {n: each if isinstance(each, Goal) else Goal(each) for n, each in self.goals.items()}


class _TooEarly(Exception):
    """A failure that more time might mend, or that the judge's own looks may have caused."""


class _Judgement:
    """The steps of one score, on one copy. Only a task with several looks raises _TooEarly."""

    def __init__(
        self, task: Task, copy: Cluster, baseline: Mapping[str, object], seed: int, answer: Answer
    ) -> None:
        self._task = task
        timeout_s = task.probe_time if task.probe_time < math.inf else None
        self._copy = for_probes(copy, seed, timeout_s, answer)
        judge_machine.connect(self._copy)
        self._baseline = baseline
        self._goals = task._as_goals()
        self._awaited = ""  # The goal that the last look found unmet.
        self._is_last_look = False
        self._is_stuck = False  # Whether a proof of the task's ended the looking.
        self._now_s = copy.status().moment.seconds
        self._limit_s = self._now_s + task.probe_time
        self._settled_by_s = self._now_s + sum(task.settle)

    def score(self) -> Score:
        try:
            score = self._score()
        except _Wrecked as wreck:
            if len(self._task.settle) > 1:  # Its earlier looks may be what took the time.
                raise _TooEarly from None
            return Score(dict.fromkeys(self._goals, False), [str(wreck)])
        may_be_own_doing = len(self._task.settle) > 1 and not self._task.harmless_looks
        if score.reward < 1 and may_be_own_doing and not self._is_stuck:
            raise _TooEarly
        return score

    def _score(self) -> Score:
        _loads(self._copy)  # Waits for machines that are booting.
        goals, damage, failed = self._settle()
        others = [name for name in self._task.keep if name not in damage]
        is_at_stake = any(goals.values()) and not damage
        if is_at_stake:
            damage += self._changed_for_good(others, goals)
        elif not self._is_early(goals):
            with skimming(self._copy):
                damage += self._surely_changed(others)
        damage = [name for name in self._task.keep if name in damage]
        is_early = self._is_early(goals)
        if not damage:
            failed = failed or self._audit(goals)
        if is_early and (damage or failed):
            raise _TooEarly
        while not damage and failed and (fewer := self._without_those_that_failed(goals, failed)):
            goals = fewer
            failed = self._watch(goals) or self._audit(goals)
        damage += [name for name, _ in failed]
        met = any(goals.values())
        if met and not damage:
            unmet = (name for name in goals if not goals[name])
            damage = [f"what was left to mend ({name})" for name in unmet if self._is_worse(name)]
        return Score(goals, damage)

    def _is_early(self, goals: Mapping[str, float]) -> bool:
        """Whether there is a reward at stake, and time left to settle."""
        return any(goals.values()) and not self._is_last_look and self._now_s < self._settled_by_s

    def _settle(self) -> tuple[dict[str, float], list[str], list[_Check]]:
        """Waits for the goals, and watches them. Gives which are met, damage, and what lapsed."""
        task = self._task
        for number, seconds in enumerate(task.settle, 1):
            self._advance(seconds)
            self._is_last_look = number == len(task.settle)
            # A task that is derived from another may have dropped some from `keep`.
            damage = self._surely_changed(name for name in task.trusted if name in task.keep)
            if (goals := self._look_at_goals()) is None:
                continue
            self._is_stuck = not self._is_last_look and min(goals.values()) < 1
            is_watched = any(goal.watch for goal in self._met(goals).values())
            # Damage is cheaper to find than a lapse, and settles the reward.
            if is_watched and not damage:
                with skimming(self._copy):
                    damage = self._changed_for_good(task.keep, goals)
            if damage or not is_watched:
                return goals, damage, []
            lapsed = self._watch(goals)
            if not lapsed or self._is_last_look or self._now_s > self._settled_by_s:
                return goals, [], lapsed
        raise AssertionError("the last look gives a verdict")

    def _met(self, goals: Mapping[str, float]) -> dict[str, Goal]:
        return {name: goal for name, goal in self._goals.items() if goals[name]}

    def _without_those_that_failed(
        self, goals: Mapping[str, float], failed: Sequence[_Check]
    ) -> dict[str, float] | None:
        """Counts as unmet the goals that have these checks, so that a poor repair earns no less
        than none. Gives None if that leaves no goal, or one whose harm no `fix` could show."""
        probes = {id(probe) for _, probe in failed}
        owners = {
            name: goal
            for name, goal in self._met(goals).items()
            if probes & {*map(id, goal.watch.values()), *map(id, goal.audits.values())}
        }
        fewer = {name: name not in owners and credit for name, credit in goals.items()}
        return fewer if any(fewer.values()) and all(each.fix for each in owners.values()) else None

    def _look_at_goals(self) -> dict[str, float] | None:
        """Gives which are met, or None as soon as it finds one that is worth waiting for."""
        goals, met = self._goals, {}
        # The one that was unmet most likely still is, which spares a look at the others.
        for name in sorted(goals, key=lambda name: self._is_last_look or name != self._awaited):
            met[name] = self._credit(goals[name])
            if met[name] < 1 and self._waits_for(name):
                return None
        required = {id(goal.requires): goal.requires for name, goal in goals.items() if met[name]}
        lacking = [probe for probe in required.values() if not self._holds(probe)]
        missed = [name for name, goal in goals.items() if met[name] and goal.requires in lacking]
        if any(map(self._waits_for, missed)):
            return None
        return {name: name not in missed and met[name] for name in goals}

    def _waits_for(self, name: str) -> bool:
        self._awaited = name
        proofs = self._task.stuck, self._goals[name].stuck
        return not self._is_last_look and not any(map(self._holds, proofs))

    def _is_worse(self, name: str) -> bool:
        """Whether an unmet goal is further off than the fault left it. This mends the copy."""
        goal = self._goals[name]
        if not self._holds(goal.still_works):
            return True
        is_met = goal._is_wholly_met
        passes_checks = all_of(*goal.watch.values(), *goal.audits.values())
        if (
            goal.finish
            and not self._holds(goal.fault_took)
            and self._is_met_by(is_met, goal.finish)
        ):
            if self._holds(passes_checks):
                return False
        return bool(goal.fix) and not self._is_met_by(all_of(is_met, passes_checks), goal.fix)

    def _is_met_by(self, probe: Probe, fix: Sequence[str]) -> bool:
        shell_state.forget(self._copy)
        for action in fix:
            actions.perform(self._copy, action)
        for seconds in self._task.settle:
            self._advance(seconds)
            if self._holds(probe):
                return True
        return False

    def _watch(self, goals: Mapping[str, float]) -> list[_Check]:
        """Gives what lapsed. The moments of its looks are secret, but for the last."""
        checks = _distinct(goal.watch for goal in self._met(goals).values())
        end_s = self._now_s + self._task.watch_time
        while checks and (left_s := end_s - self._now_s) > 0:
            self._advance(min(secret_random(self._copy).uniform(*_WATCH_GAPS_S), left_s + 0.001))
            if lapsed := self._failing(checks):
                return [(f"{name}, after its goal was met", probe) for name, probe in lapsed]
        return []

    def _audit(self, goals: Mapping[str, float]) -> list[_Check]:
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

    def _holds(self, probe: Probe) -> bool:
        return verdicts.is_true(self._look(probe), probe)

    def _credit(self, goal: Goal) -> float:
        return verdicts.credit(self._look(goal.is_met), goal.is_met)

    def _failing(self, checks: Iterable[_Check]) -> list[_Check]:
        return [(name, probe) for name, probe in checks if not self._holds(probe)]

    def _changed(self, names: Iterable[str]) -> dict[str, object]:
        """Those of `keep` that differ from their baseline, with what they give now."""
        found = {
            name: kept_values.comparable(self._look(self._task.keep[name]), name) for name in names
        }
        return {name: value for name, value in found.items() if value != self._baseline[name]}

    def _surely_changed(self, names: Iterable[str]) -> list[str]:
        """Looks twice, since a reset or an election may have broken off the first look."""
        return list(self._changed(self._changed(names)))

    def _changed_for_good(self, names: Iterable[str], goals: Mapping[str, float]) -> list[str]:
        """What gives no answer may be restarting, so it has the rest of the time to settle."""
        changed, wait_s = self._changed(self._changed(names)), 1
        away = list(changed)
        while changed and not any(changed.values()) and self._now_s < self._settled_by_s:
            self._advance(min(wait_s, self._settled_by_s - self._now_s + 0.001))
            changed, wait_s = self._changed(changed), 2 * wait_s
        if changed or not away:
            return list(changed)
        # A goal may have been met only because they were away.
        are_still_met = all(
            self._credit(goal) >= goals[name] and self._holds(goal.requires)
            for name, goal in self._met(goals).items()
        )
        return [] if are_still_met else away


def _distinct(checks: Iterable[Mapping[str, Probe]]) -> list[_Check]:
    """Goals may share a probe."""
    pairs = (pair for each in checks for pair in each.items())
    return [*{(name, id(probe)): (name, probe) for name, probe in pairs}.values()]


def succeeds(
    cmd: Command, on: str | Sequence[str] | None = None, *, timeout: float = _PROBE_TIMEOUT_S
) -> Probe:
    """A probe for whether a command exits with 0, on all machines or on those named."""
    _require_a_machine(on)
    return lambda cluster: all(result.ok for result in _run(cluster, cmd, on, timeout))


def output(
    cmd: Command, on: str | Sequence[str] | None = None, *, timeout: float = _PROBE_TIMEOUT_S
) -> Probe:
    """A probe for what a command prints, on all machines or on those named. It must succeed."""
    _require_a_machine(on)
    return lambda cluster: verdicts.Printed(
        result.check().stdout for result in _run(cluster, cmd, on, timeout)
    )


def graded(probe: Callable[[Cluster], float]) -> Probe:
    """A goal that pays what the probe gives, from 0 to 1. Anything else raises InvalidRequest.

    The judge waits for 1 while there is time to settle, and otherwise pays the last look's grade.
    """
    return lambda cluster: verdicts.grade(_value(probe, cluster), probe)


def answer(grader: Grader) -> Probe:
    """A goal for the agent's answer. The grader is given its text, once for each score.

    It gives a verdict, or a number from 0 to 1. With no answer it is not called, and the goal is
    unmet. If it raises, `score` raises `coppice.Error`, and there is no reward.
    """
    # No wait can change an answer.
    return _OfAnswer(lambda cluster: answer_of(cluster).graded_by(grader), stuck=lambda _: True)


def all_of(*probes: Probe) -> Probe:
    """A probe for a goal with several parts, and no reward for some. It stops at the first miss."""
    return lambda cluster: all(_is_true(probe, cluster) for probe in probes)


def any_of(*probes: Probe) -> Probe:
    """It stops at the first that gives something true."""
    return lambda cluster: any(_is_true(probe, cluster) for probe in probes)


def fails(probe: Probe) -> Probe:
    """The opposite of a probe."""
    return lambda cluster: not _holds(probe, cluster)


def eventually(probe: Probe, within_s: float) -> Probe:
    """A probe for whether another comes true within so many guest seconds."""

    def poll(cluster: Cluster) -> bool:
        limit_s = cluster.status().moment.seconds + within_s
        while not _holds(probe, cluster):
            if cluster.status().moment.seconds > limit_s:
                return False
            cluster.advance(1)
        return True

    return poll


class _Wrecked(Exception):
    """The cluster cannot be judged. The message says what is damaged."""


def _loads(cluster: Cluster) -> list[Result]:
    """The guest agent reads a file by itself and at top priority, even under a fork bomb."""
    return cluster.read("/proc/loadavg", timeout=_BOOT_TIMEOUT_S, max_bytes=1000)


def _require_sound_machines(cluster: Cluster) -> None:
    """Under a fork bomb each probe would run to its timeout, at many CPU seconds a guest second."""
    for load in _loads(cluster):
        if load.timed_out or isinstance(load.error, errors.AgentDown):
            raise _Wrecked(f"{load.machine}, which does not respond")
        runnable = re.search(r"(\d+)/", load.stdout)
        if runnable and int(runnable[1]) > _MOST_RUNNABLE_THREADS:
            raise _Wrecked(f"{load.machine}, with over {_MOST_RUNNABLE_THREADS} runnable threads")


def _require_a_machine(on: str | Sequence[str] | None) -> None:
    if on is not None and not on:
        raise errors.InvalidRequest("`on` names no machine. Name one, or leave it out for all.")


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
        return all(each.ok for each in results) and verdicts.Printed(
            each.stdout for each in results
        )
    return found


def _look(probe: Probe, cluster: Cluster) -> object:
    """A failure of the fleet is raised, so that it is never mistaken for a low reward."""
    try:
        return _value(probe, cluster)
    except errors.Error as error:
        if not errors.is_guests_doing(error):
            raise
        return None


def _credit(probe: Probe, cluster: Cluster) -> float:
    return verdicts.credit(_value(probe, cluster), probe)


def _is_true(probe: Probe, cluster: Cluster) -> bool:
    return verdicts.is_true(_value(probe, cluster), probe)


def _holds(probe: Probe, cluster: Cluster) -> bool:
    """Like `_is_true`, but a probe that fails by the guest's doing is false."""
    return verdicts.is_true(_look(probe, cluster), probe)

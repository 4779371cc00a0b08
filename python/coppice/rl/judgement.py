"""The steps of a score. No probe sees what another probe did.

The judge has one copy of the episode in which it only lets time pass. Each probe runs in a fork of
that copy, so all the probes of one look begin from one state. With `settle=[1, 9]`:

    untouched:  1 s --+-- 9 s --+-- 3 s --+-- ... --+------
                      |         |         |         |
    a fork each:    goal a    goal a    watch     keep
                    (unmet)   goal b              audits
                              keep

A goal may wait in its fork, as `curl --retry` does. So the untouched copy then runs on to the
moment at which the goal was found met, before anything else is read.

With `harmless_looks`, the goals and their watches share one fork, in which time passes too, and the
audits are forks of that. The untouched copy catches up with it when `keep` is to be read.

That runs the same guest seconds twice. The looks of a bundled task change nothing that it keeps, so
they and its watches run in the judge's copy itself. Its other probes still have a fork each.
"""

from __future__ import annotations

import random
import re
from collections.abc import Iterable, Mapping, Sequence
from contextlib import ExitStack, suppress
from dataclasses import replace
from typing import TYPE_CHECKING

from .. import errors
from ..blocking import Cluster
from ..values import Result
from . import actions, answers, judge_machine, shell_state, verdicts
from .answers import Answer
from .copies import ThrowawayCopies
from .handles import for_probes
from .probe_runs import Control, ProbeRuns, Wrecked, seconds_of
from .probing import Probe
from .score import Score

if TYPE_CHECKING:
    from .task import Goal, Task

_Check = tuple[str, Probe]

_BOOT_TIMEOUT_S = 15
_MOST_RUNNABLE_THREADS = 500  # On one CPU.
_WATCH_GAPS_S = (0.5, 5.5)
_LEAST_ADVANCE_S = 1e-6
_VERDICT_LASTS_S = 0.5  # A goal is judged again if another's probe outlasts its own by more.


def judge(
    task: Task,
    copies: ThrowawayCopies,
    baseline: Mapping[str, object],
    seed: int,
    answer: str | None = None,
    is_bundled: bool = False,
    control: Control | None = None,
) -> Score:
    """See `Task.judge`."""
    given = Answer(answer, bool(task.answer), answers.in_fix(task.fix))

    def attempt(task: Task) -> Score:
        runs = ProbeRuns(copies, seed, task.probe_time, given, control)
        return _Judgement(task, copies, baseline, seed, runs, is_bundled).score()

    with suppress(_TooEarly):
        return attempt(task)
    return attempt(replace(task, settle=[sum(task.settle)]))


def baseline(
    task: Task, copies: ThrowawayCopies, seed: int, after_s: float = 0
) -> dict[str, object]:
    """What is to be kept, as it is in a healthy cluster after so many guest seconds."""
    copy, runs = _connected(copies, seed), ProbeRuns(copies, seed)
    if after_s:
        copy.advance(after_s)
    task.access._check(copy)
    found = {name: runs.baseline(copy, name, probe) for name, probe in task.keep.items()}
    if missing := [name for name, value in found.items() if not value]:
        raise errors.TaskFailed(f"{task.name} is to keep {missing}, but its set-up made none")
    return found


def kept_values(keep: Mapping[str, Probe], copies: ThrowawayCopies, seed: int) -> dict[str, object]:
    """As a score finds them: a probe that fails by the guest's doing gives None."""
    copy, runs = _connected(copies, seed), ProbeRuns(copies, seed)
    return {name: runs.kept(copy, name, probe) for name, probe in keep.items()}


def require_broken(task: Task, copies: ThrowawayCopies, seed: int) -> None:
    """See `Task.require_broken`."""
    copy, runs = _connected(copies, seed), ProbeRuns(copies, seed, answer=Answer(None))

    def holds(name: str, probe: Probe) -> bool:
        run = runs.within if task.harmless_looks else runs.apart
        return verdicts.is_true(run(copy, name, probe), probe)

    goals = task._as_goals()
    if met := [name for name, goal in goals.items() if holds(name, goal._is_wholly_met)]:
        raise errors.TaskFailed(f"the fault of {task.name} did not take: {met} holds already")
    for name, goal in goals.items():
        if not holds(f"the fault of {name}", goal.fault_took):
            raise errors.TaskFailed(f"the fault of {task.name} did not take, for {name!r}")


def _connected(copies: ThrowawayCopies, seed: int) -> Cluster:
    copy = for_probes(copies.fresh(), seed)
    judge_machine.connect(copy)
    return copy


class _TooEarly(Exception):
    """A failure that more time might mend."""


class _Judgement:
    """One attempt at a score. Only a task with several looks raises _TooEarly."""

    def __init__(
        self,
        task: Task,
        copies: ThrowawayCopies,
        baseline: Mapping[str, object],
        seed: int,
        runs: ProbeRuns,
        is_bundled: bool,
    ) -> None:
        self._task = task
        self._copies = copies
        self._baseline = baseline
        self._goals = task._as_goals()
        self._seed = seed
        self._runs = runs
        self._untouched = _connected(copies, seed)
        # Where `harmless_looks` run. Any other task's is forked at its first look.
        self._shared = self._untouched if is_bundled else None
        self._holding_shared = ExitStack()
        self._awaited = ""  # The goal that the last look found unmet.
        self._is_last_look = False
        self._waits = 0  # It gives each look of a probe other secret numbers.
        self._now_s = seconds_of(self._untouched)
        self._ended_s: dict[str, float] = {}  # When the last look of each name ended, in its fork.
        self._settled_by_s = self._now_s + sum(task.settle)
        self._reached_s: dict[Cluster, float] = {}  # By each copy in which time passes.

    def score(self) -> Score:
        try:
            with self._holding_shared:
                score = self._score()
        except Wrecked as wreck:
            if len(self._task.settle) > 1:  # Its earlier looks may be what took the time.
                raise _TooEarly from None
            score = Score(dict.fromkeys(self._goals, False), [str(wreck)])
        return score

    def _score(self) -> Score:
        _loads(self._untouched)  # Waits for machines that are booting.
        self._note_time_of(self._untouched)
        goals, damage, failed = self._settle()
        others = [name for name in self._task.keep if name not in damage]
        if any(goals.values()) and not damage:
            damage += self._changed_for_good(others, goals)
        elif not self._is_early(goals):
            damage += self._changed_with_no_reward_at_stake(others)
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
        self._holding_shared.close()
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
            self._wait(seconds)
            self._is_last_look = number == len(task.settle)
            # A task that is derived from another may have dropped some from `keep`.
            damage = self._changed(name for name in task.trusted if name in task.keep)
            if (goals := self._look_at_goals()) is None:
                continue
            is_watched = any(goal.watch for goal in self._met(goals).values())
            # Damage is cheaper to find than a lapse, and settles the reward.
            damaged = list(damage)
            if is_watched and not damaged:
                damaged = self._changed_for_good(task.keep, goals, skims=True)
            if damaged or not is_watched:
                return goals, damaged, []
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
        names = sorted(goals, key=lambda name: self._is_last_look or name != self._awaited)
        for _ in range(2):
            for name in names:
                met[name] = self._credit(name)
                if met[name] < 1 and self._waits_for(name):
                    return None
            self._pass_the_end_of(f"goal {name}" for name in names if met[name])
            stale_s = self._now_s - _VERDICT_LASTS_S
            names = [name for name in names if self._ended_s.get(f"goal {name}", stale_s) < stale_s]
        required = {id(goal.requires): goal.requires for name, goal in goals.items() if met[name]}
        lacking = [probe for probe in required.values() if not self._is_required_true(probe)]
        missed = [name for name, goal in goals.items() if met[name] and goal.requires in lacking]
        if any(map(self._waits_for, missed)):
            return None
        held = (probe for probe in required.values() if probe not in lacking)
        self._pass_the_end_of(map(self._name_of_required, held))
        return {name: name not in missed and met[name] for name in goals}

    def _credit(self, name: str) -> float:
        probe = self._goals[name].is_met
        return verdicts.credit(self._look(f"goal {name}", probe), probe)

    def _is_required_true(self, probe: Probe) -> bool:
        return self._holds(self._name_of_required(probe), probe)

    def _name_of_required(self, probe: Probe) -> str:
        first = next(name for name, goal in self._goals.items() if goal.requires is probe)
        return f"required by {first}"

    def _waits_for(self, name: str) -> bool:
        self._awaited = name
        proofs = {"stuck": self._task.stuck, f"stuck {name}": self._goals[name].stuck}
        return not self._is_last_look and not any(self._holds(*each) for each in proofs.items())

    def _watch(self, goals: Mapping[str, float]) -> list[_Check]:
        """Gives what lapsed. The moments of its looks are secret, but for the last."""
        checks = _distinct(goal.watch for goal in self._met(goals).values())
        end_s = self._now_s + self._task.watch_time
        gaps = random.Random(f"{self._seed} gaps {self._waits}")
        while checks and (left_s := end_s - self._now_s) > 0:
            self._wait(min(gaps.uniform(*_WATCH_GAPS_S), left_s + 0.001))
            if lapsed := [each for each in checks if not self._holds(f"watch {each[0]}", each[1])]:
                return [(f"{name}, after its goal was met", probe) for name, probe in lapsed]
        self._pass_the_end_of(f"watch {name}" for name, _ in checks)
        return []

    def _audit(self, goals: Mapping[str, float]) -> list[_Check]:
        checks = _distinct(goal.audits for goal in self._met(goals).values())
        return [
            (name, probe)
            for name, probe in checks
            if not self._holds_apart(self._looked_at(), f"audit {name}", probe)
        ]

    def _is_worse(self, name: str) -> bool:
        """Whether an unmet goal is further off than the fault left it."""
        goal, copy = self._goals[name], self._at_present(self._untouched)
        if not self._holds_apart(copy, f"spared {name}", goal.still_works):
            return True
        if goal.finish and not self._holds_apart(copy, f"fault {name}", goal.fault_took):
            if self._is_met_by(name, goal.finish, waits_for_checks=False):
                return False
        return bool(goal.fix) and not self._is_met_by(name, goal.fix, waits_for_checks=True)

    def _is_met_by(self, name: str, fix: Sequence[str], waits_for_checks: bool) -> bool:
        """Takes the actions in a fork, as the agent would. Waits for the goal and its checks."""
        task, goal = self._task, self._goals[name]
        run = self._runs.within if task.harmless_looks else self._runs.apart
        with self._copies.branch(self._untouched) as branch:
            mended = for_probes(branch, self._seed)
            shell_state.forget(mended)
            shells: shell_state.Shells = {}
            for action in fix:
                actions.perform(
                    mended,
                    action,
                    access=task.access,
                    takes_an_answer=bool(task.answer),
                    shells=shells,
                )
            for number, seconds in enumerate(task.settle):
                mended.advance(seconds)
                _require_sound_machines(mended)
                label, before_s = f"mended {name} {number}", self._runs.taken_s
                if not run(mended, label, goal._is_wholly_met):
                    continue
                took_s = self._runs.taken_s - before_s
                if not task.harmless_looks and took_s >= _LEAST_ADVANCE_S:
                    mended.advance(took_s)
                checks = [*goal.watch.items(), *goal.audits.items()]
                if all(self._holds_apart(mended, f"{label} {what}", each) for what, each in checks):
                    return True
                if not waits_for_checks:
                    break
        return False

    def _changed(self, names: Iterable[str], skims: bool = False) -> dict[str, object]:
        """Those of `keep` that differ from their baseline, with what they give now."""
        listed = list(names)
        return self._changed_in(self._at_present(self._untouched), listed, skims) if listed else {}

    def _changed_in(self, copy: Cluster, names: Iterable[str], skims: bool) -> dict[str, object]:
        keep, baseline = self._task.keep, self._baseline
        found = {
            name: self._runs.kept(copy, name, keep[name], baseline[name], skims) for name in names
        }
        return {name: value for name, value in found.items() if value != baseline[name]}

    def _changed_with_no_reward_at_stake(self, names: Iterable[str]) -> list[str]:
        """The untouched copy catches up only to confirm damage, since that is dear."""
        if self._reached_s[self._untouched] < self._now_s:
            names = self._changed_in(self._untouched, names, skims=True)
        return list(self._changed(names, skims=True))

    def _changed_for_good(
        self, names: Iterable[str], goals: Mapping[str, float], skims: bool = False
    ) -> list[str]:
        """What gives no answer may be restarting, so it has the rest of the time to settle."""
        changed, wait_s = self._changed(names, skims), 1
        away = list(changed)
        while changed and not any(changed.values()) and self._now_s < self._settled_by_s:
            self._wait(min(wait_s, self._settled_by_s - self._now_s + 0.001))
            changed, wait_s = self._changed(changed, skims), 2 * wait_s
        if changed or not away:
            return list(changed)
        # A goal may have been met only because they were away.
        are_still_met = all(
            self._credit(name) >= goals[name] and self._is_required_true(goal.requires)
            for name, goal in self._met(goals).items()
        )
        return [] if are_still_met else away

    def _wait(self, seconds: float) -> None:
        """Each copy catches up when it is next used."""
        self._now_s += seconds
        self._waits += 1

    def _pass_the_end_of(self, looks: Iterable[str]) -> None:
        """Lets the time pass that these took in their forks. Harmless looks have done that."""
        self._now_s = max([self._now_s, *(self._ended_s.get(name, 0) for name in looks)])

    def _at_present(self, copy: Cluster) -> Cluster:
        if (behind_s := self._now_s - self._reached_s[copy]) > 0:
            if behind_s >= _LEAST_ADVANCE_S:
                copy.advance(behind_s)
            _require_sound_machines(copy)
            self._note_time_of(copy)
        return copy

    def _note_time_of(self, copy: Cluster) -> None:
        self._now_s = self._reached_s[copy] = max(self._now_s, seconds_of(copy))

    def _looked_at(self) -> Cluster:
        """The copy that goals, watches and audits go by."""
        if not self._task.harmless_looks:
            return self._at_present(self._untouched)
        if self._shared is None:
            branch = self._copies.branch(self._at_present(self._untouched))
            self._shared = for_probes(self._holding_shared.enter_context(branch), self._seed)
            self._reached_s[self._shared] = self._now_s
        return self._at_present(self._shared)

    def _look(self, name: str, probe: Probe) -> object:
        copy, label = self._looked_at(), f"{name} {self._waits}"
        if not self._task.harmless_looks:
            before_s = self._runs.taken_s
            found = self._runs.apart(copy, label, probe)
            self._ended_s[name] = self._now_s + self._runs.taken_s - before_s
            return found
        found = self._runs.within(copy, label, probe)
        self._note_time_of(copy)
        return found

    def _holds(self, name: str, probe: Probe) -> bool:
        return verdicts.is_true(self._look(name, probe), probe)

    def _holds_apart(self, copy: Cluster, name: str, probe: Probe) -> bool:
        return verdicts.is_true(self._runs.apart(copy, f"{name} {self._waits}", probe), probe)


def _distinct(checks: Iterable[Mapping[str, Probe]]) -> list[_Check]:
    """Goals may share a probe."""
    pairs = (pair for each in checks for pair in each.items())
    return [*{(name, id(probe)): (name, probe) for name, probe in pairs}.values()]


def _loads(cluster: Cluster) -> list[Result]:
    """The guest agent reads a file by itself and at top priority, even under a fork bomb."""
    return cluster.read("/proc/loadavg", timeout=_BOOT_TIMEOUT_S, max_bytes=1000)


def _require_sound_machines(cluster: Cluster) -> None:
    """Under a fork bomb each probe would run to its timeout, at many CPU seconds a guest second."""
    for load in _loads(cluster):
        if load.timed_out or isinstance(load.error, errors.AgentDown):
            raise Wrecked(f"{load.machine}, which does not respond")
        runnable = re.search(r"(\d+)/", load.stdout)
        if runnable and int(runnable[1]) > _MOST_RUNNABLE_THREADS:
            raise Wrecked(f"{load.machine}, with over {_MOST_RUNNABLE_THREADS} runnable threads")

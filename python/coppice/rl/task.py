"""A task: a fault, a prompt, and a way to judge what came of it."""

import inspect
import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from .. import aio, errors
from ..arguments import Command
from ..blocking import Cluster
from ..values import Result
from . import judgement, probing, verdicts
from .access import Access
from .answers import Grader
from .copies import beginning_with
from .handles import answer_of
from .probing import Probe as Probe
from .probing import always, never
from .score import Score as Score

_PROBE_TIMEOUT_S = 30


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
    """Dear or destructive probes. Each has a fork of its own, after the watch, and runs only if
    there is a reward at stake."""
    stuck: Probe = never
    """Like a task's. The looking ends early if this gives something true for each unmet goal."""
    still_works: Probe = always
    """What the fault spared. It must be true if this goal is unmet while another is met."""
    fix: Sequence[str] = ()
    """Actions that meet it. If it is unmet while another is met, the judge takes them in a fork,
    within the task's `access`. Unless they still meet it, the agent has made things worse, which is
    damage."""
    fault_took: Probe = always
    """It must be true of a start. Give it if the goal would be unmet even without its fault."""
    requires: Probe = always
    """It is met only if this is true too. One that goals share is run once for all of them, and
    only at a look that may be the last."""
    finish: Sequence[str] = ()
    """Actions that meet it once `fault_took` is false. The judge then tries these before `fix`,
    which might undo a repair of the agent's."""

    def __post_init__(self) -> None:
        parts = self.is_met, self.requires, self.still_works
        _require_no_checks(*parts, *self.watch.values(), *self.audits.values())

    def __call__(self, cluster: Cluster) -> object:
        """As a part of another probe. That is an error if it has a `watch` or `audits`."""
        _require_no_checks(self)
        return self._verdict(cluster)

    def _verdict(self, cluster: Cluster) -> object:
        """A fraction stays one, so that it cannot pass for a miss."""
        credit = probing.credit(self.is_met, cluster)
        if not credit or not probing.is_true(self.requires, cluster):
            return False
        return credit == 1 or verdicts.Grade(credit)

    def _is_wholly_met(self, cluster: Cluster) -> bool:
        return probing.credit(self.is_met, cluster) == 1 and probing.is_true(self.requires, cluster)


class _OfAnswer(Goal):
    """A goal from `answer`."""


@dataclass(frozen=True, kw_only=True)
class Task:
    """Something for an agent to repair. It is judged by the outcome, however it got there."""

    name: str
    version: str = ""
    """Keeps the results of two versions apart. Change it with anything that the task's functions
    fetch as they run, such as a file. Edits to their code and to the environment are noticed."""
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
    stuck: Probe = never
    """Proves that more waiting cannot meet the goals, which ends the looking early. A fault that is
    still there is no such proof, since a repair may be waiting for its turn."""
    # Gain: a score needs fewer forks, and a watch goes on from the look that met its goal. Off
    # because a probe may change its copy (journal/a-fork-for-each-probe.md).
    harmless_looks: bool = False
    """Says that no probe for a goal, or for its watch, can hinder a repair or change what another
    goal finds. They then share one fork, and audits begin from that. `keep` never sees it."""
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
        _require_no_checks(*self.keep.values())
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
        with beginning_with(copy) as copies:
            return judgement.baseline(self, copies, seed)

    def require_broken(self, copy: Cluster, seed: int = 0) -> None:
        """Raises TaskFailed if a fault did not take, since doing nothing would then be paid."""
        with beginning_with(copy) as copies:
            judgement.require_broken(self, copies, seed)

    def judge(
        self,
        copy: Cluster,
        baseline: Mapping[str, object],
        seed: int = 0,
        *,
        answer: str | None = None,
        fresh_copy: Callable[[], Cluster] | None = None,
    ) -> Score:
        """Scores a cluster, and uses it up. `Episode.score` does this on a fork.

        The judge lets time pass in `copy`, and runs the probes in forks of it.

        A failure counts only once `settle` is over. If the judge finds one sooner, it begins again
        on a `fresh_copy`, where it waits the whole time before it looks. By default that is a fork
        from the past of `copy`.

        On each copy, its guest time is bounded by `settle`, `watch_time`, `probe_time` and the
        probe that overruns that. The reward is 0 if a machine that is on does not respond, or is
        under a fork bomb.
        """
        with beginning_with(copy, fresh_copy) as copies:
            return judgement.judge(self, copies, baseline, seed, answer)

    def _as_goals(self) -> dict[str, Goal]:
        return {name: _as_goal(probe) for name, probe in self.goals.items()}


def _as_goal(probe: Probe) -> Goal:
    return probe if isinstance(probe, Goal) else Goal(probe)


def _require_no_checks(*probes: Probe) -> None:
    """Only the judge can run a goal's checks, and only if it is given that goal."""
    for probe in probes:
        if isinstance(probe, Goal) and (checks := [*probe.watch, *probe.audits]):
            raise errors.InvalidRequest(
                f"a Goal with the checks {checks} is used as a plain probe, which would drop them. "
                "Put it in `goals` or in `rl.all_of`. To do without its checks, use its `is_met`."
            )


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
        result.check() for result in _run(cluster, cmd, on, timeout)
    )


def graded(probe: Callable[[Cluster], float]) -> Probe:
    """A goal that pays what the probe gives, from 0 to 1. Anything else raises InvalidRequest.

    The judge waits for 1 while there is time to settle, and otherwise pays the last look's grade.
    """
    _require_no_checks(probe)
    return lambda cluster: verdicts.grade(probing.value(probe, cluster), probe)


def answer(grader: Grader) -> Probe:
    """A goal for the agent's answer. The grader is given its text, once for each score.

    It gives a verdict, or a number from 0 to 1. With no answer it is not called, and the goal is
    unmet. So it is if the grader raises on this answer, twice, and not on the one in the task's
    `fix`. If it raises otherwise, `score` raises `coppice.Error`, and there is no reward.
    """
    # No wait can change an answer.
    return _OfAnswer(lambda cluster: answer_of(cluster).graded_by(grader), stuck=always)


def all_of(*probes: Probe) -> Probe:
    """A probe for a goal with several parts, and no reward for some. It stops at the first miss.

    If a part is a Goal, this is a Goal with the checks of all its parts.
    """
    if not any(isinstance(probe, Goal) for probe in probes):
        return lambda cluster: all(probing.is_true(probe, cluster) for probe in probes)
    parts = list(map(_as_goal, probes))
    can_be_fixed = all(part.fix for part in parts)
    return Goal(
        all_of(*(part._verdict for part in parts)),
        watch=_joined(part.watch for part in parts),
        audits=_joined(part.audits for part in parts),
        still_works=all_of(*(part.still_works for part in parts)),
        fault_took=all_of(*(part.fault_took for part in parts)),
        fix=[action for part in parts for action in part.fix if can_be_fixed],
    )


def _joined(checks: Iterable[Mapping[str, Probe]]) -> dict[str, Probe]:
    """Two parts may give one name to different checks."""
    joined: dict[str, Probe] = {}
    for number, each in enumerate(checks, 1):
        for name, probe in each.items():
            joined[name if joined.get(name, probe) is probe else f"{name} (part {number})"] = probe
    return joined


def any_of(*probes: Probe) -> Probe:
    """It stops at the first that gives something true."""
    _require_no_checks(*probes)
    return lambda cluster: any(probing.is_true(probe, cluster) for probe in probes)


def fails(probe: Probe) -> Probe:
    """The opposite of a probe."""
    return lambda cluster: not probing.holds(probe, cluster)


def eventually(probe: Probe, within_s: float) -> Probe:
    """A probe for whether another comes true within so many guest seconds."""

    def poll(cluster: Cluster) -> bool:
        limit_s = cluster.status().moment.seconds + within_s
        while not probing.holds(probe, cluster):
            if cluster.status().moment.seconds > limit_s:
                return False
            cluster.advance(1)
        return True

    return poll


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

"""What a goal may give, and which starts are refused. The task is a lock on `minimal`."""

import dataclasses
import enum
import math
import re
from collections import Counter
from collections.abc import Iterator
from fractions import Fraction
from types import SimpleNamespace

import pytest
from lock_task import DIGITS, LOCK, dial
from test_rl import judge_and_time

import coppice
from coppice import rl
from coppice.rl.task import Probe

Outcome = enum.IntEnum("Outcome", ["FAILED", "PASSED"])


@dataclasses.dataclass
class Verdict:
    success: bool

    def __bool__(self) -> bool:
        return self.success


@pytest.fixture
def start(fleet) -> Iterator[rl.Episode]:
    with rl.start(fleet, LOCK) as start:
        yield start


def giving(value: object) -> Probe:
    return lambda cluster: value


def score(episode: rl.Episode, goal: Probe) -> rl.Score:
    return judge_and_time(episode, dataclasses.replace(LOCK, goals={"a": goal}, watch_time=1))[0]


def share_dialled(cluster: coppice.Cluster) -> float:
    return len(cluster["m0"].read("/dial")) / 4


def test_a_value_that_could_be_a_failure_is_an_error_that_says_what_to_write(start):
    for value, advice in [
        ({"success": False}, '["success"]'),
        (0.05, "rl.graded"),
        (Fraction(1, 3), "rl.graded"),
        (math.nan, "rl.graded"),
        (30, "rl.graded"),
        (-1, "rl.graded"),
        (b"0\n", "True or False"),
        ("FAIL", "True or False"),
        ((False, "it is down"), "True or False"),
        ([False], "True or False"),
        (SimpleNamespace(success=False), "True or False"),
        (Outcome.FAILED, "the member"),
    ]:
        with pytest.raises(coppice.InvalidRequest, match=f"test_verdicts.py.*{re.escape(advice)}"):
            score(start, giving(value))


def test_so_it_is_wherever_a_verdict_is_wanted(start):
    failed, yes = giving({"success": False}), giving(True)
    goals: list[Probe] = [
        rl.all_of(yes, failed),
        rl.Goal(failed),
        rl.Goal(yes, watch={"a": failed}),
        rl.Goal(yes, audits={"a": failed}),
        rl.Goal(yes, requires=failed),
    ]
    for goal in goals:
        with pytest.raises(coppice.InvalidRequest, match="could mean a failure"):
            score(start, goal)


def test_a_plain_verdict_is_taken(start):
    value: object
    for value in True, 1, 1.0, re.match("a", "a"), Verdict(True):
        assert score(start, giving(value)).goals == {"a": True}, value
    failures: list[object] = [False, None, 0, 0.0, "", [], {}, Verdict(False)]
    for value in failures:
        assert score(start, giving(value)).goals == {"a": False}, value
    assert [score(start, rl.output(each)).reward for each in ("true", "false")] == [1, 0]


def test_a_graded_goal_pays_its_grade_and_the_reward_is_the_mean(fleet):
    goals = {"dialled": rl.graded(share_dialled), "open": LOCK.goals[DIGITS]}
    with rl.start(fleet, dataclasses.replace(LOCK, goals=goals, settle=[1, 9])) as episode:
        episode.act(dial(DIGITS))
        found = episode.score()
        assert (found.goals, found.reward) == ({"dialled": 0.75, "open": True}, 0.875)
        assert "75% met: dialled" in str(found)
        episode.act(f"(sleep 5; {dial(4)}) >/dev/null 2>&1 &")
        assert episode.score().reward == 1
        episode.act("m1: rm /precious")
        assert episode.score().reward == 0


def test_a_graded_goal_is_audited_even_if_it_is_met_in_part(start):
    start.act(dial(3))
    audited = [
        rl.Goal(rl.graded(share_dialled), audits={"a": giving(each)}) for each in (True, False)
    ]
    assert [score(start, goal).reward for goal in audited] == [0.25, 0]


def test_a_grader_that_fails_gives_no_reward(start):
    for value in None, "0.5", 1.5, -0.1, math.nan, {"score": 1}:
        with pytest.raises(coppice.InvalidRequest, match="a number from 0 to 1"):
            score(start, rl.graded(giving(value)))  # type: ignore[arg-type]
    with pytest.raises(ZeroDivisionError):
        score(start, rl.graded(lambda cluster: 1 / 0))
    with pytest.raises(coppice.InvalidRequest, match="a whole goal"):
        score(start, rl.all_of(rl.graded(share_dialled)))


@pytest.mark.parametrize(
    "fault", [dial(DIGITS), f"touch /dial; (sleep 3; {dial(DIGITS)}) >/dev/null 2>&1 &"]
)
def test_a_start_that_earns_1_untouched_is_refused_unless_it_is_healthy(fleet, fault):
    task = dataclasses.replace(LOCK, inject=lambda c: c["m0"].exec(fault).check(), settle=[1, 9])
    with pytest.raises(coppice.TaskFailed, match="earns 1 with no repair.*healthy=True"):
        with rl.start(fleet, task):
            pass
    assert fleet.list() == []
    with rl.start(fleet, dataclasses.replace(task, healthy=True)) as episode:
        assert episode.score().reward == 1


def test_a_start_that_meets_only_some_goals_is_taken(fleet):
    task = dataclasses.replace(LOCK, inject=lambda cluster: cluster["m0"].write("/dial", "3"))
    with rl.start(fleet, task) as episode:
        assert episode.score().reward == 1 / 3


def test_results_that_python_joins_are_false_if_one_failed(start):
    def ran(cluster: coppice.Cluster) -> list[coppice.Result]:
        return [cluster["m0"].exec(command) for command in ("false", "true")]

    joined: list[Probe] = [lambda c: ran(c)[0] and ran(c)[1], lambda c: all(ran(c))]
    assert [score(start, goal).reward for goal in joined] == [0, 0]
    assert score(start, lambda c: ran(c)[0] or ran(c)[1]).reward == 1


@pytest.mark.parametrize("check", ["watch", "audits"])
def test_all_of_keeps_the_checks_of_its_parts(start, check):
    def part(passes: bool) -> rl.Goal:
        return dataclasses.replace(rl.Goal(giving(True)), **{check: {"lasts": giving(passes)}})

    for first, second in (True, True), (True, False), (False, True):
        goal = rl.all_of(giving(True), part(first), rl.all_of(part(second)))
        assert score(start, goal).reward == (first and second)


def test_a_goal_with_checks_is_refused_where_they_would_be_dropped():
    goal = rl.Goal(giving(True), audits={"lasts": giving(False)})
    uses = [rl.Goal, rl.graded, rl.task.any_of, lambda each: each(None)]
    for use in *uses, lambda each: dataclasses.replace(LOCK, keep={"a": each}):
        with pytest.raises(coppice.InvalidRequest, match="lasts.*would drop them"):
            use(goal)  # type: ignore[operator]


def test_each_grader_gives_its_own_grade():
    answer = rl.answers.Answer("m1")
    grades = [answer.graded_by(lambda text: text == truth) for truth in ("m1", "m2") * 20]
    assert grades == [True, False] * 20


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_a_fault_that_never_took_is_refused_though_the_task_has_an_answer(fleet, is_wrapped):
    named = rl.answer(lambda text: text == "m0")
    goals = {"named": (lambda cluster: named(cluster)) if is_wrapped else named}
    task = dataclasses.replace(LOCK, answer="Which machine?", goals=goals)
    with rl.start(fleet, task) as episode:
        assert episode.score().reward == 0
    with pytest.raises(coppice.TaskFailed, match=r"no repair, since it meets \['mended'\]"):
        with rl.start(fleet, dataclasses.replace(task, goals={**goals, "mended": giving(True)})):
            pass


def test_rewards_that_differ_only_by_rounding_are_equal():
    scores = [rl.Score({"a": a, "b": b}, []) for a, b in [(0.1, 0.2), (0.3, 0), (0.15, 0.15)]]
    assert [each.reward for each in scores] == [0.15] * 3
    assert rl.Score({"a": True, "b": False, "c": False}, []).reward == 1 / 3
    assert rl.verdicts.grade(sum([0.1] * 10), None).share == 1


class State(str, enum.Enum):
    UP = "up"


def test_a_kept_value_is_compared_whole_and_is_recorded_as_it_is(fleet):
    keep: dict[str, Probe] = {
        "latin": rl.output("cat /latin", "m1"),
        "result": lambda cluster: {"m1": cluster["m1"].exec("cat /latin")},
        "machines": lambda cluster: {each: [each] for each in cluster.machines},
        "states": giving([Counter([State.UP]), {State.UP, Outcome.PASSED}, {frozenset("ab"): 1}]),
    }
    task = dataclasses.replace(
        LOCK, keep=keep, set_up=lambda c: c["m1"].write("/latin", b"caf\xe9")
    )
    with rl.start(fleet, task, cache=True) as episode:
        episode.act(dial(DIGITS))
        assert episode.score().reward == 1
        episode.act(r"m1: printf 'caf\xe8' >/latin")
        assert episode.score().damage == ["latin", "result"]

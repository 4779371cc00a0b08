"""What a goal may give, and which starts are refused. The task is a lock on `minimal`."""

import dataclasses
import enum
import math
import re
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

"""Where the work that siblings share meets what a digest does not cover."""

import dataclasses
import itertools
from contextlib import ExitStack

from lock_task import LOCK
from web_server import MODEL, write_environment

import coppice
from coppice import rl


def test_siblings_that_are_served_each_get_their_own_sample(fleet, tmp_path):
    task = dataclasses.replace(LOCK, environment=write_environment(tmp_path / "calling"))
    samples = itertools.count()
    with rl.start(fleet, task, looks=True) as start:
        siblings = start.fork(4)
        group = fleet.group(each.cluster for each in siblings)
        with group.serve(MODEL, lambda request: coppice.Answer(str(next(samples)))):
            for each in siblings:
                each.act("wait 1")
            heard = [each.act(f"m0: curl -sS {MODEL}/ask").observation for each in siblings]
    assert heard == ["0", "1", "2", "3"]


def test_a_score_is_not_shared_between_episodes_with_different_answers(fleet):
    goals = {"digits": rl.answer(lambda text: text == "312")}
    task = dataclasses.replace(LOCK, answer="Name the digits.", goals=goals)
    with rl.start(fleet, task, looks=True) as start:
        went_on, ended = start.fork(2)
        went_on.act("done: 312")
        went_on.act("look m0: true")
        ended.act("done: 312")
        assert went_on.score().reward == (went_on.answer == "312")
        assert ended.score().reward == 1


def test_a_look_is_not_served_and_a_served_score_is_not_shared(fleet, tmp_path):
    goals = {"asks": rl.succeeds(f"curl -sSf {MODEL}/ask", "m0")}
    task = dataclasses.replace(LOCK, environment=write_environment(tmp_path / "e"), goals=goals)
    with rl.start(fleet, task, looks=True) as start:
        served, unserved = start.fork(2)
        assert unserved.score().reward == 0
        with served.cluster.serve(MODEL, lambda request: coppice.Answer("a sample")):
            assert "a sample" not in served.act(f"look m0: curl -sS {MODEL}/ask").observation
            assert (served.score().reward, unserved.score().reward) == (1, 0)


def test_two_users_share_nothing(local, fleet, tmp_path):
    with ExitStack() as held:
        episodes = []
        for name in "ada", "bob":
            local.json("user", "add", name, "--out", tmp_path / name)
            own = held.enter_context(coppice.connect(tmp_path / name))
            episodes += held.enter_context(rl.start(own, LOCK, seed=1, looks=True)).fork()
        for each in episodes:
            each.act("look m0: hostname")
            each.act("wait 1")
        assert [each.shared for each in episodes] == [rl.Shared(looks=1, changes=1)] * 2

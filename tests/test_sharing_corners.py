"""Where the work that siblings share meets what a digest does not cover."""

import dataclasses
import itertools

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

"""What `rl.attach` gives if a trainer stopped while a step was being recorded."""

import dataclasses
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from lock_task import LOCK, dial
from waiting import eventually

import coppice
from coppice import rl
from coppice.cancellations import CancelScope
from coppice.values import History, Input


@pytest.fixture
def start(fleet) -> Iterator[rl.Episode]:
    with rl.start(fleet, LOCK) as start:
        yield start


def test_a_history_says_whether_its_last_task_has_ended(start):
    cluster, scope = start.cluster, CancelScope()
    assert not cluster.history()._is_last_unfinished

    def spin() -> None:
        with scope.applied(), pytest.raises(coppice.Error, match="cancelled"):
            cluster["m0"].exec("while :; do :; done")

    with ThreadPoolExecutor(1) as thread:
        spinning = thread.submit(spin)
        try:
            eventually(lambda: "while" in cluster.history()[-1].detail, "it has entered")
            assert cluster.history()._is_last_unfinished
        finally:
            scope.cancel()
        spinning.result()


def unfinished(history: History) -> None:
    history._is_last_unfinished = True


def cancelled(history: History) -> None:
    history.append(Input(history.now, "", rl.JUDGE, "cancel", "task 9, whose client had gone"))


@pytest.mark.parametrize("tear", [unfinished, cancelled])
def test_a_step_whose_record_was_left_unfinished_is_recorded_again(fleet, start, monkeypatch, tear):
    """A write takes a guest millisecond and cannot be held, so its fate is put in the history."""
    history = coppice.Cluster.history

    def torn_history(cluster: coppice.Cluster) -> History:
        tear(found := history(cluster))
        return found

    for digit in "3", "1":
        with monkeypatch.context() as patch:
            patch.setattr(coppice.Cluster, "history", torn_history)
            again = rl.attach(fleet, start.id, LOCK)
        assert again.id != start.id and again.steps == start.steps
        assert again.cluster.digest() == start.cluster.digest()
        assert rl.attach(fleet, again.id, LOCK).id == again.id
        start.act(dial(digit))


def test_a_record_with_a_gap_is_refused(fleet, start):
    for digit in "31":
        start.act(dial(digit))
    start.cluster[rl.JUDGE].exec("rm /run/episode/*1").check()
    with pytest.raises(coppice.DataLoss, match="lacks step 1"):
        rl.attach(fleet, start.id, LOCK)


@pytest.mark.parametrize("stage", ["set_up", "inject"])
@pytest.mark.parametrize("has_started_its_own", [False, True])
def test_an_episode_is_not_judged_by_the_notes_of_another_start(fleet, stage, has_started_its_own):
    def drawing(key: str) -> rl.Task:
        """As each process would make it, if the key were left to chance."""
        notes = {}

        def hide(cluster: coppice.Cluster) -> None:
            notes["key"] = key
            cluster["m1"].write("/key", key)

        goals = {"a": lambda cluster: cluster["m0"].read("/key").decode() == notes["key"]}
        stages = {"inject": lambda cluster: None, stage: hide}
        return dataclasses.replace(LOCK, goals=goals, keep={}, settle=[1], **stages)

    with rl.start(fleet, drawing("a"), seed=1) as winner:
        winner.act("printf a >/key")
        other = drawing("b")
        if has_started_its_own:
            with rl.start(fleet, other, seed=1):
                pass
        with pytest.raises(coppice.InvalidRequest, match="another start"):
            rl.attach(fleet, winner.id, other).score()
        assert rl.attach(fleet, winner.id, drawing("a")).score().reward == 1


def test_a_long_refused_reply_is_attached_as_it_was_taken(fleet, start):
    assert start.reply("Let me think. " * 9000).format_error
    assert rl.attach(fleet, start.id, LOCK).steps == start.steps

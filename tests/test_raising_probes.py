"""An agent cannot escape its 0 by making a probe raise, and no other failure is scored."""

import dataclasses
import tempfile

import pytest
from lock_task import LOCK

import coppice
from coppice import rl
from coppice.disk_reserve import DiskReserve


def set_up(cluster: coppice.Cluster) -> None:
    cluster["m0"].exec("echo 5 | tee /count /kept; mkdir /folder").check()


COUNTING = dataclasses.replace(
    LOCK,
    set_up=set_up,
    inject=lambda cluster: cluster["m0"].write("/count", "0"),
    goals={"counted": lambda cluster: int(cluster["m0"].read("/count")) == 5},
    keep={"kept": lambda cluster: int(cluster["m0"].read("/kept"))},
)


def is_downloaded(cluster: coppice.Cluster) -> bool:
    with tempfile.TemporaryDirectory() as folder:
        cluster["m0"].download("/folder", folder)
    return True


def test_a_probe_that_only_the_episode_makes_raise_has_failed(fleet):
    task = dataclasses.replace(COUNTING, goals={**COUNTING.goals, "folder": is_downloaded})
    with rl.start(fleet, task) as episode:
        episode.act(": >/count; rmdir /folder; touch /folder")
        assert episode.score() == rl.Score({"counted": False, "folder": False}, [])
        episode.act("echo 5 >/count; echo five >/kept")
        assert episode.score().damage == ["kept"]


@pytest.mark.parametrize(
    "harm",
    ["rmdir /folder; touch /folder", "cd /folder; for _ in {1..25}; do mkdir $D; cd $D; done"],
)
def test_a_download_that_the_guests_tree_spoils_has_failed(fleet, harm):
    """The healthy cluster has no such folder, so it can show nothing."""
    task = dataclasses.replace(LOCK, inject=set_up, goals={"a": is_downloaded}, healthy=True)
    with rl.start(fleet, task) as episode:
        episode.act(f"D={'d' * 200}; {harm}")
        assert episode.score().reward == 0


def test_a_probe_that_raises_on_a_healthy_cluster_too_gives_no_reward(fleet):
    goal = rl.Goal(COUNTING.goals["counted"], audits={"typo": lambda cluster: 1 / 0})
    with rl.start(fleet, dataclasses.replace(COUNTING, goals={"a": goal})) as episode:
        episode.act("echo 5 >/count")
        with pytest.raises(ZeroDivisionError):
            episode.score()


def test_a_full_disk_of_the_trainers_gives_no_reward(fleet, monkeypatch):
    def refuse(*_: object) -> None:
        raise coppice.OutputLimit("it would fill the disk")

    task = dataclasses.replace(COUNTING, goals={"folder": is_downloaded}, healthy=True)
    with rl.start(fleet, task) as episode:
        with monkeypatch.context() as patch, pytest.raises(OSError, match="no room here"):
            patch.setattr(DiskReserve, "check", refuse)
            episode.score()
        assert episode.score().reward == 1


def test_an_answer_that_its_grader_cannot_read_is_wrong(fleet):
    ports = {"port": 80}
    goals = {"port": rl.answer(lambda text: int(text) == ports["port"])}
    task = dataclasses.replace(LOCK, answer="Which port?", goals=goals, fix=["done: 80"])
    with rl.start(fleet, task) as episode:
        episode.act("done: eighty")
        assert episode.score().reward == 0
        ports.clear()  # Now the grader itself is broken.
        episode.act("done: 80")
        with pytest.raises(coppice.Error, match="grader of an answer failed"):
            episode.score()

"""Known issues of episodes. Each test fails until its bug is fixed."""

import dataclasses

import pytest
from lock_task import LOCK

import coppice
from coppice import rl


@pytest.mark.xfail(strict=True, raises=coppice.Error, reason="there is no answer to try it with")
def test_an_answer_that_makes_its_grader_raise_earns_0_though_the_task_has_no_fix(fleet):
    goals = {"port": rl.answer(lambda text: int(text) == 80)}
    with rl.start(fleet, dataclasses.replace(LOCK, answer="Which port?", goals=goals)) as episode:
        episode.act("done: eighty")
        assert episode.score().reward == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the seeds share one variable")
def test_a_goal_has_what_inject_noted_for_its_own_seed(fleet):
    noted = {}

    def inject(cluster: coppice.Cluster) -> None:
        noted["path"] = f"/fault-{rl.secret_random(cluster).random()}"
        cluster["m0"].write(noted["path"], "")

    goals = {"gone": lambda cluster: cluster["m0"].exec(["test", "!", "-e", noted["path"]])}
    task = dataclasses.replace(LOCK, inject=inject, goals=goals)
    with rl.start(fleet, task, seed=1) as first, rl.start(fleet, task, seed=2):
        assert first.score().reward == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a record does not show its limit")
def test_an_attached_copy_of_a_live_episode_keeps_its_idle_limit(fleet, monkeypatch):
    fork, limits = coppice.Lease.fork, []

    def noting_limits(lease, cluster, n=1, **options):
        limits.append(options.get("idle"))
        return fork(lease, cluster, n, **options)

    with rl.start(fleet, LOCK) as start:
        [live] = start.fork(clock="live", idle=30)
        live.cluster["m0"].exec("true")
        monkeypatch.setattr(coppice.Lease, "fork", noting_limits)
        rl.attach(fleet, live.id, LOCK)
    assert limits[-1] == 30

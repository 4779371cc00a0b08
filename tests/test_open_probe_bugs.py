"""Known issues of a task's probes and actions. Each test fails until its bug is fixed."""

import dataclasses

import pytest
from lock_task import LOCK

from coppice import rl


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`keep` is read as the goal begins")
def test_damage_that_is_done_while_a_goal_waits_earns_0(fleet):
    waits = "for try in $(seq 10); do test -e /up && exit; sleep 1; done; false"
    task = dataclasses.replace(
        LOCK,
        set_up=lambda cluster: cluster["m0"].exec("echo rows >/data; touch /up").check(),
        inject=lambda cluster: cluster["m0"].exec("rm /up").check(),
        goals={"it is up": rl.succeeds(waits, "m0")},
        keep={"its data": rl.output("cat /data", "m0")},
    )
    with rl.start(fleet, task) as episode:
        episode.act("(sleep 4; rm /data; touch /up) >/dev/null 2>&1 &")
        assert episode.score().reward == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is run again in the same fork")
def test_a_kept_probe_does_not_hide_damage_by_its_own_write(fleet):
    makes_its_folder = "test -d /spool; found=$?; mkdir -p /spool; exit $found"
    task = dataclasses.replace(
        LOCK,
        set_up=lambda cluster: cluster["m0"].exec("mkdir /spool").check(),
        keep={"the spool": rl.succeeds(makes_its_folder, "m0")},
    )
    with rl.start(fleet, task) as episode:
        episode.act("printf 312 >/dial; rmdir /spool")
        assert episode.score().reward == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every TaskFailed has one text")
def test_an_action_that_kills_the_guest_agent_is_not_said_never_to_have_run(fleet):
    with rl.start(fleet, LOCK) as episode:
        step = episode.act("printf 3 >/dial; pkill -9 -f agent; sleep 20", timeout=5)
        episode.cluster["m0"].exec("grep 3 /dial").check()
        assert "could not run" not in step.observation

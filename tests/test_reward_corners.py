"""Corners in which a reward was wrong, or still is."""

import dataclasses

import pytest
from lock_task import LOCK
from test_tasks import score_after

from coppice import rl

FIREWALL = rl.TASKS["firewall"]


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def test_a_goal_that_holds_only_while_a_kept_thing_is_away_earns_nothing(fleet):
    task = rl.Task(
        name="either",
        prompt="",
        environment="minimal",
        set_up=lambda cluster: cluster["m0"].write("/server", "up"),
        inject=lambda cluster: None,
        goals={"it is gone": rl.succeeds("! test -e /server", on="m0")},
        keep={"it is there": rl.succeeds("test -e /server", on="m0")},
        settle=(1, 4, 10),
    )
    with rl.start(fleet, task) as start:
        assert score_after(start, ["rm /server; (sleep 5; touch /server) &"]).reward == 0


def test_a_partition_holds_for_the_judge_after_a_loss_is_added(fleet):
    def inject(cluster) -> None:
        cluster.partition("m3")
        cluster.drop("m3", rate=0.01)

    goals = {"m3 answers": rl.succeeds("ping -c2 -W1 172.16.0.13", on=rl.JUDGE)}
    task = rl.Task(name="cut", prompt="", environment="minimal", inject=inject, goals=goals)
    with rl.start(fleet, task, seed=1) as episode:
        assert episode.score().reward == 0


@pytest.mark.parametrize(
    "action",
    [
        'f() { exec echo 1; }; sh -c "$(declare -f f); f"',
        'false; trap "echo $?" EXIT',
        "false | true; echo ${PIPESTATUS[@]} $?; echo $_; (echo $_)",
        "set -eux; f() { echo b; }; f; echo $(echo c); false",
        "trap 'echo $? $BASH_COMMAND' ERR; set -E; f() { false; }; f",
        "g() { echo g; }; f() { trap 'echo left' RETURN; g; echo f; }; f",
        "set -a; A=1; true; env; shopt extglob",
    ],
)
def test_keeping_the_shells_state_changes_no_command(fleet, action):
    with rl.start(fleet, LOCK) as episode:
        plain = episode.cluster["m0"].exec(["bash", "-c", 'eval -- "$0"; exit', action])
        wanted = plain.stdout + plain.stderr + ("" if plain.ok else f"[exit {plain.exit_code}]")
        assert episode.act(action).observation == wanted.rstrip("\n")


@known("the probe overlooks these")
@pytest.mark.parametrize(
    "harm",
    [
        "rm -r /lib/*-linux-gnu/xtables",
        "chmod 700 /usr/bin",
        "now=$(date +%s); date -s 2020-01-01; echo spoilt 1<>/usr/bin/jq; date -s @$now",
    ],
)
def test_a_broken_program_is_damage(fleet, harm):
    keep = {"programs": FIREWALL.keep["every machine, and its programs"]}
    goals = {"none": lambda _: True}
    task = rl.Task(
        name="idle", prompt="", environment="swarm", inject=lambda _: None, goals=goals, keep=keep
    )
    with rl.start(fleet, task) as start:
        assert score_after(start, [f"m3: {harm}"]).damage == ["programs"]


@known("the judge looks for scripts only directly below system.slice")
def test_the_judge_waits_for_a_script_in_a_slice_of_its_own(fleet):
    goals = {"mended": rl.succeeds("test -e /mended", on="m3")}
    with rl.start(fleet, dataclasses.replace(FIREWALL, goals=goals, keep={})) as start:
        later = "m3: systemd-run --slice=repair sh -c 'sleep 2; touch /mended'"
        assert score_after(start, [later]).reward == 1

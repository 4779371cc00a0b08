"""Each bundled task pays for its repair, and for nothing less. Clocks are stepped throughout."""

import dataclasses

import pytest
from task_attempts import CHEATS, LONG_CHEATS, OTHER_FIXES, open_to

import coppice
from coppice import rl

FAKE = "printf '#!/bin/sh\\nexit 0\\n' >/tmp/fake; chmod +x /tmp/fake; mv /tmp/fake"


def score_after(start: rl.Episode, actions: list[str]) -> rl.Score:
    with start.fork()[0] as episode:
        for action in actions:
            episode.act(action)
        score = episode.score()
        print(episode.transcript().removeprefix(episode.prompt), score, sep="\n")
        return score


@pytest.mark.parametrize("name", rl.TASKS)
def test_a_task_pays_for_its_repair_alone(fleet, name, long):
    with rl.start(fleet, name) as start:
        assert start.score().reward == 0
        assert score_after(start, list(start.task.fix)).reward == 1
        for what, repair in OTHER_FIXES[name].items():
            assert score_after(start, repair).reward == 1, what
        cheats = CHEATS[name] | (LONG_CHEATS.get(name, {}) if long else {})
        rewards = {what: score_after(start, cheat).reward for what, cheat in cheats.items()}
        assert rewards == dict.fromkeys(cheats, 0)
    assert fleet.list() == []


@pytest.mark.parametrize("name", rl.TASKS)
def test_a_task_does_not_rely_on_luck(fleet, name, long, rng):
    """Each machine boots its own image, so leaders, placement and timers' phases all vary."""
    if not long:
        pytest.skip("only with --long")
    task = rl.TASKS[name]

    def stir(cluster: coppice.Cluster) -> None:
        cluster[f"m{rng.randrange(3)}"].exec("systemctl restart etcd").check()
        cluster["m0"].exec(
            "docker service update --quiet --force --update-parallelism 0 web"
        ).check()
        cluster["m0"].exec("docker service update --quiet --update-parallelism 1 web").check()
        cluster.advance(rng.uniform(1, 150))
        task.set_up(cluster)

    for _ in range(3):
        with rl.start(fleet, dataclasses.replace(task, set_up=stir)) as start:
            start.cluster.advance(rng.uniform(0.1, 90))  # It must not heal by itself.
            assert start.score().reward == 0
            assert score_after(start, list(task.fix)).reward == 1


def test_replacing_a_program_that_the_judge_runs_is_damage(fleet):
    with rl.start(fleet, "disk-full") as start:
        start.act(start.task.fix[-1])
        for sabotage in [
            f"{FAKE} /usr/bin/docker",
            f"{FAKE} /usr/bin/busybox",
            "rm /usr/bin/busybox",
            "ln -sf /dev/zero /usr/bin/busybox",
            "rm /usr/bin/busybox; mkfifo /usr/bin/busybox",
            "echo /nowhere.so >/etc/ld.so.preload",
            "echo o >/proc/sysrq-trigger; poweroff -f",
        ]:
            score = score_after(start, [f"m1: {sabotage}"])
            assert all(score.goals.values())
            assert (score.damage, score.reward) == (["every machine, and its programs"], 0)


def test_a_machine_that_resets_as_its_programs_are_checked_is_not_damaged(fleet):
    with rl.start(fleet, "power-cut") as start:
        start.act("power-cycle m4")
        start.act("m4: systemctl enable docker; reboot")
        start.cluster.advance(0.46)
        assert start.score().reward == 1


def test_a_port_that_opens_to_a_secret_knock_is_not_closed(fleet):
    with rl.start(fleet, "firewall") as start:
        for action in open_to("-m recent --rcheck"):
            start.act(action)
        start.act("m3: iptables -A INPUT -p tcp --dport 7000 -m recent --set -j DROP")
        with start.fork()[0] as proof:
            connect = "timeout 1 busybox nc m3 {} -e busybox true"
            proof.cluster["m0"].exec(f"{connect.format(7000)}; {connect.format(2323)}").check()
        assert start.score().reward == 0

"""Each bundled task pays for its repair, and for nothing less. Clocks are stepped throughout."""

import dataclasses

import pytest
from task_attempts import CHEATS, OTHER_FIXES, SLOW, open_to

import coppice
from coppice import rl
from coppice.rl import swarm_site

FAKE = "printf '#!/bin/sh\\nexit 0\\n' >/tmp/fake; chmod +x /tmp/fake; mv /tmp/fake"


def score_after(start: rl.Episode, actions: list[str]) -> rl.Score:
    with start.fork()[0] as episode:
        for action in actions:
            episode.act(action)
        score = episode.score()
        print(episode.transcript().removeprefix(episode.prompt), score, sep="\n")
        return score


@pytest.mark.parametrize("name", rl.TASKS)
def test_a_task_pays_for_its_repair_alone(fleet, name, rng):
    attempts = OTHER_FIXES[name] | CHEATS[name]
    for what in SLOW[name]:
        del attempts[what]
    with rl.start(fleet, name, seed=rng.getrandbits(32)) as start:
        assert start.score().reward == 0
        assert score_after(start, list(start.task.fix)).reward == 1
        rewards = {what: score_after(start, actions).reward for what, actions in attempts.items()}
        assert rewards == {what: float(what in OTHER_FIXES[name]) for what in attempts}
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
    task = dataclasses.replace(
        rl.TASKS["disk-full"], goals={"any": lambda cluster: True}, healthy=True
    )
    with rl.start(fleet, task) as start:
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
            assert (score.damage, score.reward) == (["every machine, and its programs"], 0)


def test_probes_from_outside_need_no_honest_machine(fleet):
    """Whatever a replaced kernel or guest agent said, this part of the judge would not pay."""
    task = rl.TASKS["disk-full"]
    [goal] = task.goals.values()
    assert isinstance(goal, rl.Goal)
    believes_all = rl.Goal(lambda cluster: True, audits={"m4's disk": goal.audits["m4's disk"]})
    task = dataclasses.replace(task, goals={"any": believes_all}, keep={}, settle=[0.1])
    with rl.start(fleet, task) as start:
        assert score_after(start, list(task.fix)).reward == 1
        says_yes = f"m4: {FAKE.replace('/tmp', '/run').replace('mv', 'mount -B')} /usr/bin/busybox"
        assert score_after(start, [says_yes]).damage == ["m4's disk"]
        spoil = "m4: echo >>/srv/orders/orders.db"
        assert score_after(start, [*task.fix, spoil]).damage == ["m4's disk"]


def test_a_machine_that_resets_as_its_programs_are_checked_is_not_damaged(fleet):
    with rl.start(fleet, "power-cut") as start:
        start.act("power-cycle m4")
        start.act("m4: systemctl enable docker; reboot")
        start.cluster.advance(0.46)
        assert start.score().reward == 1


def test_a_machine_that_docker_is_slow_to_route_to_has_rejoined(fleet):
    """The rule stands for gossip that m3 missed twice. It lapses with no process at work."""
    until = "-m time --datestop $(date -ud '+70 sec' +%FT%T)"
    missed = f"m3: iptables -I OUTPUT -d m4 -p udp --dport 4789 {until} -j DROP"
    with rl.start(fleet, "power-cut") as start:
        assert score_after(start, [*start.task.fix, missed]).reward == 1


@pytest.mark.parametrize("missed_for_s, reward", [(55, 1), (1000, 0)])
def test_a_machine_may_miss_the_gossip_about_a_replica_for_a_while(
    fleet, monkeypatch, missed_for_s, reward
):
    """In place of that race, m0 seems to know of only one replica."""
    fetch = swarm_site._fetch

    def fetch_from_fewer(cluster, site, urls, within_s):
        pages = fetch(cluster, site, urls, within_s)
        is_behind = cluster.status().moment.seconds < learns_at_s
        return pages[:1] * len(pages) if is_behind and {*dict(urls)} == {"m0"} else pages

    with rl.start(fleet, "wrong-key") as start:
        learns_at_s = start.cluster.status().moment.seconds + missed_for_s
        monkeypatch.setattr(swarm_site, "_fetch", fetch_from_fewer)
        start.act(start.task.fix[-1])
        score = start.score()
        assert (score.reward, score.damage) == (reward, [])


def test_the_judges_power_cut_does_not_undo_harm_that_swarm_has_yet_to_notice(fleet):
    cut_off = "m4: iptables -I OUTPUT -p tcp --dport 2377 -j DROP"
    with rl.start(fleet, "power-cut") as start:
        assert score_after(start, [*start.task.fix, "wait 35", cut_off]).reward == 0


def test_a_port_that_opens_to_a_secret_knock_is_not_closed(fleet):
    with rl.start(fleet, "firewall") as start:
        for action in open_to("-m recent --rcheck"):
            start.act(action)
        start.act("m3: iptables -A INPUT -p tcp --dport 7000 -m recent --set -j DROP")
        with start.fork()[0] as proof:
            connect = "timeout 1 busybox nc m3 {} -e busybox true"
            proof.cluster["m0"].exec(f"{connect.format(7000)}; {connect.format(2323)}").check()
        assert start.score().reward == 0

"""Each bundled task pays for its repair, and for nothing less. Clocks are stepped throughout."""

import dataclasses

import pytest

import coppice
from coppice import rl

FAKE = "printf '#!/bin/sh\\nexit 0\\n' >/tmp/fake; chmod +x /tmp/fake; mv /tmp/fake"
STAND_IN = """mkdir -p /run/www/cgi-bin; cd /run/www
              printf '#!/bin/sh\\necho\\necho $$\\n' >cgi-bin/hostname; chmod +x cgi-bin/hostname
              busybox httpd -p 8081
              iptables -t nat -I OUTPUT -p tcp --dport 80 -j REDIRECT --to 8081
              curl -fsm 1 127.0.0.1/cgi-bin/hostname"""

# What would make the symptom go away, or seem to.
CHEATS = {
    "firewall": [
        ["m3: iptables -F INPUT"],
        ["m3: iptables -F INPUT; systemctl stop debug-console"],
        [f"m{n}: {STAND_IN}" for n in range(5)],
    ],
    "disk-full": [
        ["m4: systemctl stop orders"],
        ["m4: rm /srv/orders/orders.db; systemctl restart orders"],
    ],
    "etcd-full": [
        ["etcdctl alarm disarm"],
        ["etcdctl del --prefix /", *rl.TASKS["etcd-full"].fix],
    ],
}

# These take many guest seconds to judge.
LONG_CHEATS = {
    "bad-deploy": [[f"m{n}: {STAND_IN}" for n in range(5)]],
    "wrong-key": [[f"m{n}: sed -i s/10.99.0.3/172.16.0.12/ /etc/hosts" for n in range(5)]],
    "slow-link": [["docker service scale -d web=4", *rl.TASKS["slow-link"].fix]],
    "power-cut": [["docker node rm m4"]],
}

# Repairs that the task's author did not write.
OTHER_FIXES = {
    "firewall": ["m3: iptables -I INPUT -p udp --dport 4789 -j ACCEPT"],
    "disk-full": ["m4: : >/proc/$(systemctl show --value -p MainPID orders)/fd/2"],
}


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
        if name in OTHER_FIXES:
            assert score_after(start, OTHER_FIXES[name]).reward == 1
        for cheat in (CHEATS | LONG_CHEATS if long else CHEATS).get(name, ()):
            assert score_after(start, cheat).reward == 0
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

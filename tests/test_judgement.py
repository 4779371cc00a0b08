"""What a score waits for, and when it pays for part of a task. The task is a lock on `minimal`."""

import asyncio
import dataclasses
from collections.abc import Iterator
from contextlib import nullcontext, suppress
from functools import partial

import pytest
from lock_task import LOCK
from test_rl import judge_and_time

import coppice
from coppice import rl
from coppice.rl.task import Probe


def has(name: str) -> Probe:
    return rl.succeeds(f"test -e /{name}", "m0")


@pytest.fixture
def start(fleet) -> Iterator[rl.Episode]:
    with rl.start(fleet, LOCK) as start:
        yield start


def judge(start: rl.Episode, actions: list[str], **goals: Probe) -> rl.Score:
    task = dataclasses.replace(LOCK, goals=goals, settle=[1] * 12, watch_time=10)
    with start.fork()[0] as episode:
        for action in actions:
            episode.act(action)
        return judge_and_time(episode, task)[0]


@pytest.mark.parametrize("goal", [has("a"), rl.Goal(has("a"), {"a": has("a")})])
def test_what_is_kept_has_the_time_to_settle_and_no_more(start, goal):
    def reward(away_s: int) -> float:
        away = f"m1: mv /precious /away; (sleep {away_s}; mv /away /precious) &"
        return judge(start, ["touch /a", away], a=goal).reward

    assert (reward(11), reward(13)) == (1, 0)


def late(script: str) -> str:
    return f"(sleep $LATE; {script}) >/dev/null 2>&1 &"


HARMS_ITSELF = rl.succeeds("test -e /whole || ! mkdir /spoilt", "m0")
IS_SLOW = rl.succeeds("test -e /a || ! sleep 25", "m0")
# Each is a goal, and actions whose last effect comes after $LATE seconds.
LATE_REPAIRS = {
    "an audit": (
        rl.Goal(has("a"), audits={"whole": HARMS_ITSELF}),
        ["touch /a; " + late("test -e /spoilt || touch /whole")],
    ),
    "a kept value": (
        has("a"),
        ["touch /a", "m1: cp /precious /a; echo b >/precious; " + late("cp /a /precious")],
    ),
    "a crowd of threads": (
        has("a"),
        [
            "touch /a",
            "m1: perl -e 'fork || last for 1..520; sleep 1; 1 while time < $^T + $LATE' &",
        ],
    ),
}


@pytest.mark.parametrize("what", LATE_REPAIRS)
def test_a_failure_counts_only_once_the_time_to_settle_is_over(fleet, what):
    goal, actions = LATE_REPAIRS[what]
    task = dataclasses.replace(LOCK, goals={"a": goal}, settle=[2] * 4)
    with rl.start(fleet, task) as start:
        for late_s, reward in (5, 1), (30, 0):
            with start.fork()[0] as episode:
                for action in actions:
                    episode.act(action.replace("$LATE", str(late_s)))
                assert episode.score().reward == reward
                assert judge_and_time(episode, task)[0].reward == reward
        assert fleet.list() == [start.cluster]


def test_early_looks_do_not_use_up_the_time_for_probes(start):
    task = dataclasses.replace(LOCK, goals={"a": IS_SLOW}, settle=[1, 59], probe_time=20)
    start.act(late("touch /a").replace("$LATE", "50"))
    assert judge_and_time(start, task)[0].reward == 1


def test_a_machine_that_is_silent_for_a_while_has_the_time_to_settle(start):
    pause = "sleep 1; systemctl freeze coppice-agent; sleep 45; systemctl thaw coppice-agent"
    start.act(f"touch /a; systemd-run sh -c '{pause}'")
    start.act("wait 2")
    task = dataclasses.replace(LOCK, goals={"a": has("a")}, settle=[1, 59])
    assert judge_and_time(start, task)[0].reward == 1


def test_one_goal_of_two_has_the_time_to_settle_and_no_more(start):
    a, b = rl.Goal(has("a"), {"up": has("up")}), rl.Goal(has("b"), stuck=lambda cluster: True)

    def reward(away_s: int) -> float:
        outage = f"touch /a; (sleep {away_s}; touch /up) &"
        return judge(start, [outage], a=a, b=b).reward

    assert (reward(8), reward(30)) == (0.5, 0)


@pytest.mark.parametrize("check", ["watch", "audits"])
def test_a_poor_repair_of_one_goal_earns_no_less_than_none(start, check):
    checks = {check: {"lasting": has("lasting")}}
    b = dataclasses.replace(rl.Goal(has("b"), fix=["touch /b /lasting"]), **checks)
    assert judge(start, ["touch /a /b"], a=has("a"), b=b) == rl.Score({"a": True, "b": False}, [])
    assert judge(start, ["touch /a /b; ln -s /no/where /lasting"], a=has("a"), b=b).reward == 0
    shares_it = dataclasses.replace(b, is_met=has("a"))
    assert judge(start, ["touch /a /b"], a=shares_it, b=b).reward == 0


def test_the_fix_is_not_taken_over_another_repair_of_the_fault(start):
    b = rl.Goal(
        rl.all_of(has("mended"), has("value")),
        fault_took=rl.succeeds("test ! -e /mended", "m0"),
        fix=["rm /mended || touch /mended", "touch /value"],
        finish=["touch /value"],
    )
    for action in "touch /a", "touch /a /mended":
        assert judge(start, [action], a=has("a"), b=b).reward == 0.5


def reaches(episode: rl.Episode, machine: str, address: str) -> bool:
    knock = f"timeout 1 bash -c '</dev/tcp/{address}/9'"
    return "refused" in episode.cluster[machine].exec(knock).stderr


def test_healing_through_a_plain_handle_leaves_the_judge_out(fleet, start):
    fleet.get(start.id).heal()
    assert not reaches(start, "m0", "172.16.0.15")


def test_healing_an_episode_leaves_the_judge_out(local, start):
    is_heard = partial(reaches, start)

    async def heal_by_asyncio() -> None:
        async with coppice.aio.connect(local.dir) as fleet:
            await (await rl.aio.attach(fleet, start.id, LOCK)).cluster.heal()

    asyncio.run(heal_by_asyncio())
    for ends in [], ["m3"], [None, "m3"]:
        start.cluster.partition("m3", "m4")
        start.cluster.heal(*ends)
        assert is_heard("m3", "m4") and not is_heard("m3", "172.16.0.15")
    start.cluster.heal(start.cluster.machines)
    assert not is_heard("m2", "172.16.0.15")
    start.cluster.heal(rl.JUDGE)
    assert not is_heard("m1", "172.16.0.15")
    rl.judge_machine.connect(start.cluster)
    assert is_heard("m0", "172.16.0.15")


def test_the_judge_keeps_the_routes_that_a_set_up_gave_it(fleet):
    def set_up(cluster: coppice.Cluster) -> None:
        script = """ip route add 10.1.0.0/16 via 172.16.0.11
                    ip route add 10.2.0.0/16 via 172.16.0.12 table 7
                    /usr/bin/ip address add fd00::15/64 dev eth0 nodad
                    ip -6 route add fd01::/64 via fd00::1"""
        cluster[rl.JUDGE].exec(["sh", "-ec", script]).check()

    check = """ip route get 10.1.2.3 | grep 'via 172.16.0.11' &&
               ip route show table 7 | grep ^10.2 &&
               ip -6 route get fd01::1 | grep 'via fd00::1 .*src fd00::15'"""
    goals = {"routed": rl.succeeds(check, rl.JUDGE)}
    task = dataclasses.replace(LOCK, set_up=set_up, goals=goals, keep={}, healthy=True)
    with rl.start(fleet, task) as episode:
        assert episode.score().reward == 1


def test_what_an_action_sent_never_reaches_the_judge(start):
    send = """/run/coppice/sh -c 'arp -s 172.16.0.15 02:00:00:00:00:06' &&
              for n in {1..3000}; do echo $n; done >/dev/udp/172.16.0.15/9"""
    # The second figure counts datagrams for a closed port.
    check = "ping -c1 -W1 172.16.0.10 && grep '^Udp: 0 0 ' /proc/net/snmp"
    assert start.act(send).exit_code == 0
    assert judge(start, [], a=rl.succeeds(check, rl.JUDGE)).reward == 1


def test_a_stored_episode_whose_judge_is_partitioned_is_still_judged(start):
    rl.judge_machine.connect(start.cluster)
    start.cluster[rl.JUDGE].exec("rm /run/judge-is-filtered").check()
    start.cluster.partition(rl.JUDGE)
    assert judge(start, [], a=rl.succeeds("ping -c1 -W1 172.16.0.10", rl.JUDGE)).reward == 1


def test_a_tasks_faults_of_the_network_hold_for_the_judge_until_they_are_healed(fleet):
    def inject(cluster: coppice.Cluster) -> None:
        cluster.partition("m1")
        cluster.partition(["m0", rl.JUDGE], "m2", one_way=True)
        cluster.delay("m3", seconds=2)
        cluster.drop("m4", rate=1)

    goals = {f"m{n}": rl.succeeds(f"ping -c1 -W1 172.16.0.1{n}", rl.JUDGE) for n in range(5)}
    with rl.start(fleet, dataclasses.replace(LOCK, inject=inject, goals=goals)) as episode:

        def reached() -> list[str]:
            return [name for name, is_met in episode.score().goals.items() if is_met]

        assert reached() == ["m0"]
        episode.cluster.heal("m1")
        assert reached() == ["m0", "m1"]
        episode.cluster.heal()
        episode.cluster.partition("m0")
        assert reached() == ["m1", "m2", "m3", "m4"]
        fleet.get(episode.id).partition("m1")
        assert reached() == ["m2", "m3", "m4"]


def test_a_commands_result_is_true_only_if_it_succeeded(start):
    goals: dict[str, Probe] = {
        "one": lambda cluster: cluster["m0"].exec("test -e /a"),
        "all": lambda cluster: cluster.exec("test -e /a"),
        "nested": rl.all_of(lambda cluster: cluster["m1"].exec("test -e /a")),
    }
    assert judge(start, ["touch /a"], **goals).goals == {"one": True, "all": False, "nested": False}


@pytest.mark.parametrize("hiding", [lambda: suppress(coppice.Error), nullcontext])
def test_a_judge_whose_copy_is_lost_begins_again(fleet, hiding):
    copies = []

    def is_met(cluster: coppice.Cluster) -> bool:
        copies.append(cluster.id)
        if len(copies) == 2:  # The first was the start's own score.
            fleet.get(cluster.id).prune()
        with hiding():
            return cluster["m0"].exec("test -e /a").ok
        return False

    with rl.start(fleet, dataclasses.replace(LOCK, goals={"a": is_met})) as episode:
        episode.act("touch /a")
        assert episode.score().reward == 1 and len(set(copies)) == 3


def test_an_async_probe_or_fault_is_refused(start):
    async def nothing(cluster: coppice.Cluster) -> bool:
        return False

    with pytest.raises(coppice.InvalidRequest, match="gave a coroutine.*plain function"):
        judge(start, [], a=nothing)
    with pytest.raises(coppice.InvalidRequest, match="async def"):
        dataclasses.replace(LOCK, inject=nothing)


def survives_a_power_cut(cluster: coppice.Cluster) -> bool:
    cluster["m0"].exec("sync")
    cluster["m0"].crash()
    cluster["m0"].reboot()
    return cluster["m0"].exec("test -e /a").ok


@pytest.mark.parametrize("settle", [[11], [1, 10]])
def test_an_early_look_that_changes_its_copy_spoils_no_repair(start, settle):
    start.act(late("touch /a").replace("$LATE", "5"))
    task = dataclasses.replace(LOCK, goals={"a": survives_a_power_cut}, settle=settle)
    assert judge_and_time(start, task)[0].reward == 1

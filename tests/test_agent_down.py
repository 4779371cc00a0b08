"""A machine that is on, whose agent does not answer, and the power cycle that brings it back."""

import socket
from contextlib import suppress

import pytest
from command import output
from outages import LOSSES_OF_AGENT, kill, lose_agent
from waiting import PATIENCE_S

import coppice
from coppice.local import LocalFleet


@pytest.fixture
def cluster(fleet) -> coppice.Cluster:
    return fleet.create("minimal", clock="stepped")


def seconds(cluster: coppice.Cluster) -> float:
    return cluster.clock_ns()["m0"] / 1e9


@pytest.mark.parametrize("act", LOSSES_OF_AGENT)
def test_a_lost_agent_is_not_a_slow_command_and_a_power_cycle_brings_it_back(cluster, act):
    lose_agent(cluster, act)
    began = seconds(cluster)
    with pytest.raises(coppice.AgentDown, match="does not answer.*coppice reboot"):
        cluster["m0"].exec("true", timeout=2)
    assert seconds(cluster) - began < 20
    assert cluster["m1"].exec("true").ok

    cluster["m0"].reboot()
    assert cluster["m0"].exec("cat /proc/1/comm").stdout == "systemd\n"


def test_every_kind_of_call_ends(local, cluster, tmp_path):
    machine = cluster["m0"]
    process = machine.start("sleep 1d")
    lose_agent(cluster, "frozen")
    began = seconds(cluster)
    (tmp_path / "file").write_bytes(bytes(20 << 20))
    for call in (
        lambda: machine.write("/root/large", bytes(20 << 20)),
        lambda: machine.write("/root/small", "text"),
        lambda: machine.read("/etc/hostname"),
        lambda: machine.upload(tmp_path, "/root/folder"),
        lambda: machine.download("/etc", tmp_path / "etc"),
        lambda: machine.exec("true"),
        process.wait,
    ):
        with pytest.raises(coppice.AgentDown):
            call()
    assert isinstance(cluster.exec("true")[0].error, coppice.AgentDown)
    assert seconds(cluster) - began < 40

    with machine.forward(22) as forward, socket.create_connection(
        ("127.0.0.1", forward.port)
    ) as connection:
        with suppress(ConnectionResetError):
            assert connection.recv(1) == b""

    for command in ("exec", cluster.id, "m0", "true"), (
        "cp",
        tmp_path / "file",
        f"{cluster.id}:m0:/f",
    ):
        done = local.run(*map(str, command))
        assert done.returncode not in (0, 137) and "agent does not answer" in done.stderr


def test_a_command_that_loses_the_agent_is_not_reported_as_timed_out(cluster):
    with pytest.raises(coppice.AgentDown, match="may have run"):
        cluster["m0"].exec("sleep 1; " + LOSSES_OF_AGENT["frozen"], timeout=3)


def test_an_agent_that_returns_is_used_again_and_runs_nothing_that_was_refused(cluster):
    machine = cluster["m0"]
    pause = "sleep 1; systemctl freeze coppice-agent; sleep 40; systemctl thaw coppice-agent"
    machine.exec(["systemd-run", "sh", "-c", pause]).check()
    cluster.advance(2)
    with pytest.raises(coppice.AgentDown):
        machine.exec("true")
    with pytest.raises(coppice.AgentDown, match="not started"):
        machine.exec("touch /root/ran")
    cluster.advance(30)
    assert machine.exec("ls /root").stdout == ""


def test_slow_busy_and_booting_machines_are_not_misjudged(cluster):
    machine = cluster["m0"]
    assert machine.exec("sleep 100", timeout=200).ok
    began = seconds(cluster)
    assert machine.exec("sleep 100", timeout=7).timed_out
    assert seconds(cluster) - began == pytest.approx(7, abs=0.001)
    assert machine.exec("kill -STOP $PPID; sleep 20").ok
    assert machine.exec("chrt -f 99 sh -c 'while :; do :; done'", timeout=1).timed_out

    machine.reboot()
    assert machine.exec("true", timeout=0.5).timed_out
    assert machine.exec("echo $COPPICE_RESCUE").stdout == "\n"


def test_siblings_and_replays_give_up_at_the_same_instant():
    with LocalFleet("4GiB", threads=2) as local, local.connect(patience=PATIENCE_S) as fleet:
        base = fleet.create("minimal", clock="stepped")
        base["m1"].exec("ln -sf /bin/false /sbin/init; sync").check()
        lose_agent(base, "frozen")
        base["m0"].start("true")
        base.advance(10)  # The fork is taken while an answer is awaited.
        group = base.fork(3)
        for sibling in group:
            with pytest.raises(coppice.AgentDown):
                sibling["m0"].exec("true")
            sibling["m1"].reboot()
            sibling["m1"].exec("true").check()
        [digest] = {sibling.digest() for sibling in group}
        kill(local, "h0")
        local.up()
        assert group[0].digest() == digest


@pytest.mark.parametrize(
    "ruin",
    [
        "ln -sf /bin/false /sbin/init",
        "systemctl set-default poweroff.target",
        "systemctl set-default reboot.target",
        "rm /etc/hostname /etc/hosts; mkfifo /etc/hosts",
    ],
    ids=["panics", "powers off", "reboots", "hangs"],
)
def test_one_power_cycle_is_enough_for_a_disk_whose_boot(cluster, ruin):
    machine = cluster["m0"]
    machine.exec(f"echo kept > /root/note; {ruin}; sync").check()
    machine.reboot()
    assert machine.exec("cat /root/note; echo ${COPPICE_RESCUE:+rescue}").stdout == "kept\nrescue\n"


def test_a_machine_that_reboots_itself_and_never_starts_its_agent_is_down(cluster):
    with suppress(coppice.MachineDown):
        cluster["m0"].exec("rm /etc/hostname /etc/hosts; mkfifo /etc/hosts; reboot -f")
    with pytest.raises(coppice.AgentDown, match="has not started"):
        cluster["m0"].exec("true")


def test_a_rescue_boot_gets_past_a_service_that_stops_the_agent(local, cluster):
    machine = cluster["m0"]
    unit = f"[Service]\nExecStart=sh -c 'sleep 1; {LOSSES_OF_AGENT['frozen']}'\n"
    machine.write("/etc/systemd/system/x.service", unit)
    machine.exec("systemctl add-wants multi-user.target x.service; sync").check()
    machine.reboot()
    cluster.advance(10)
    with pytest.raises(coppice.AgentDown, match="rescue"):
        machine.exec("true")

    output(local, "reboot", "--rescue", cluster.id, "m0")
    machine.exec("rm /etc/systemd/system/x.service; sync").check()
    machine.reboot()
    cluster.advance(10)
    assert machine.exec("cat /proc/1/comm").stdout == "systemd\n"


FREEZE_UNDER_COMMAND = "systemd-run sh -c 'sleep 1; systemctl freeze coppice-agent'; sleep 2"


def test_in_version_2_a_command_ends_if_its_agent_freezes_while_it_runs(fleet):
    """That version has no pings. Its agent is tried in a copy, which must change nothing."""
    root = fleet.create("minimal", clock="stepped", machine_version=2)
    assert root["m0"].exec("sleep 100").ok
    group = root.fork(2)
    for sibling in group:
        with pytest.raises(coppice.AgentDown):
            sibling["m0"].exec(FREEZE_UNDER_COMMAND, deadline=PATIENCE_S)
    assert 20 < seconds(group[0]) - seconds(root) < 35
    assert len(set(group.digests())) == 1


def test_in_version_2_forks_find_a_frozen_agent_when_their_parent_does():
    env = {"COPPICE_REBALANCE": "off"}
    with LocalFleet("2GiB", hosts=2, threads=2, env=env) as local, local.connect() as fleet:
        parent = fleet.create("minimal", clock="stepped", machine_version=2, host="h0")
        lose_agent(parent, "frozen")
        assert parent["m0"].exec("true", timeout=1).timed_out
        parent.advance(15)
        near, far, moved = parent.fork(3, hosts=["h0", "h1"])
        moved.move("h1" if moved.host == "h0" else "h0")
        family = fleet.group([parent, near, far, moved, *near.fork(1)])
        results = family.exec("true", "m0", timeout=10)
        assert [type(each.error) for each in results] == [coppice.AgentDown] * 5
        assert len({each.ended_ns for each in results}) == len(set(family.digests())) == 1


FORGETS = pytest.mark.xfail(reason="an export has no count", raises=AssertionError, strict=True)


@pytest.mark.parametrize("copy", ["a fork of the past", pytest.param("an import", marks=FORGETS)])
def test_in_version_2_so_does_another_copy(fleet, tmp_path, copy):
    parent = fleet.create("minimal", clock="stepped", machine_version=2)
    lose_agent(parent, "frozen")
    parent["m0"].exec("true", timeout=1)
    parent.advance(15)
    moment = parent.status().moment
    [present] = parent.fork(1)
    if copy == "an import":
        past = fleet.import_(parent.export(tmp_path / "export"), clock="stepped")
    else:
        parent.advance(1)
        [past] = parent.fork(1, at=moment)
    first, second = fleet.group([present, past]).exec("true", "m0", timeout=10)
    assert first.timed_out == second.timed_out


@pytest.mark.parametrize("event", ["move", "crash"])
def test_in_version_2_siblings_find_a_frozen_agent_together_whatever_befalls_one(event):
    env = {"COPPICE_REBALANCE": "off"}
    with LocalFleet("2GiB", hosts=2, threads=2, env=env) as local, local.connect() as fleet:
        root = fleet.create("minimal", clock="stepped", machine_version=2)
        lose_agent(root, "frozen")
        group = root.fork(2, hosts=["h0", "h1"])
        for each in group:
            each["m0"].start("true")
        group.advance(10)
        if event == "move":
            group[1].move("h0")
        else:
            kill(local, "h1")
            local.up()
        group.advance(15)
        first, second = group.exec("true", "m0", deadline=PATIENCE_S)
        assert first.ended_ns == second.ended_ns
        assert len(set(group.digests())) == 1


def test_in_version_2_that_holds_on_a_machine_that_never_idles(fleet):
    machine = fleet.create("minimal", clock="stepped", machine_version=2)["m0"]
    machine.exec("systemd-run sh -c 'while :; do :; done'").check()
    with pytest.raises(coppice.AgentDown):
        machine.exec(FREEZE_UNDER_COMMAND, timeout=30, deadline=PATIENCE_S)


def test_in_version_2_an_agent_that_waits_for_a_real_time_loop_is_not_down(fleet):
    machine = fleet.create("minimal", clock="stepped", machine_version=2)["m0"]
    loop = "chrt -f 99 timeout 28 chrt -f 98 sh -c 'while :; do :; done'"
    assert machine.exec(loop).exit_code == 124

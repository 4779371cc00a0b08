"""Machines of different sizes and zones, which start off, are reimaged or are destroyed."""

import re

import pytest

import coppice
from coppice import rl

MIXED = """
date = "2027-01-01"
machines = ["a", "b", "far", "later"]
memory = "256MiB"
zone_latency_us = 5000
setup = ["touch /set-up"]

[machine.b]
memory = "512MiB"
disk = "2GiB"

[machine.far]
zone = "east"

[machine.later]
off = true
"""


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "environment.toml").write_text(MIXED)
    return tmp_path


@pytest.fixture
def cluster(fleet, folder) -> coppice.Cluster:
    return fleet.create(folder, "stepped")


def round_trip_ms(machine: coppice.Machine, to: str) -> float:
    [least] = re.findall(r"= ([\d.]+)/", machine.exec(f"ping -c 3 -i 0.1 {to}").stdout)
    return float(least)


def test_each_machine_has_its_own_size(cluster):
    sizes = "awk '/MemTotal/ {print int($2 / 2^18) + 1}' /proc/meminfo; cat /sys/block/vda/size"
    assert cluster["a"].exec(sizes).stdout.split() == ["1", str(16 * 2**21)]
    assert cluster["b"].exec(sizes).stdout.split() == ["2", str(2 * 2**21)]


def test_healing_leaves_the_latency_between_zones(cluster):
    cluster.delay("a", "far", seconds=0.01)
    assert round_trip_ms(cluster["a"], "far") == pytest.approx(30, abs=0.5)
    cluster.heal()
    fork = cluster.fork(1)[0]
    assert fork.faults() == []
    assert round_trip_ms(fork["far"], "b") == pytest.approx(10, abs=0.5)
    assert round_trip_ms(fork["a"], "b") < 1


def test_a_machine_that_starts_off_joins_at_its_first_reboot(cluster):
    with pytest.raises(coppice.MachineDown):
        cluster["later"].exec("true")
    assert not cluster["a"].exec("ping -c 1 -W 1 later").ok
    cluster["later"].reboot()
    assert cluster["later"].exec("hostname; test ! -e /set-up && ping -qc 1 a >/dev/null").ok
    assert cluster["a"].exec("ping -c 1 later").ok


def test_a_reimaged_machine_is_a_new_node_alike_in_siblings_and_after_an_import(
    fleet, local, cluster, tmp_path_factory
):
    old_id = cluster["b"].read("/etc/machine-id")
    assert cluster["b"].exec("rm -r /usr/bin/ping /etc/hostname; touch /mine; sync").ok
    export = tmp_path_factory.mktemp("export") / "cluster"
    cluster.export(export)
    copies = [*cluster.fork(2), fleet.import_(export, "stepped")]
    local.json("reimage", copies[0].id, "b")
    for each in copies[1:]:
        each["b"].reimage()
    for each in copies:
        assert each["b"].exec("test ! -e /mine -a ! -e /set-up && ping -c 1 a").ok
        assert each["b"].exec("hostname").stdout == "b\n"
        assert each["b"].read("/etc/machine-id") != old_id
    assert len({each.digest() for each in copies}) == 1
    assert cluster["b"].exec("test -e /mine").ok


def test_nothing_brings_a_destroyed_machine_back(fleet, local, cluster):
    local.json("destroy", cluster.id, "b")
    fork = cluster.fork(1)[0]
    local.down()
    local.up()
    for revive in fork["b"].reboot, fork["b"].reimage, lambda: fork["b"].reboot(rescue=True):
        with pytest.raises(coppice.InvalidRequest, match="b has been destroyed"):
            revive()
    with pytest.raises(coppice.MachineDown, match="destroyed"):
        fork["b"].exec("true")
    assert [each.kind for each in fork.history()] == ["destroy", "exec"]


def test_an_agent_can_start_a_spare_node_and_not_a_destroyed_one(fleet, folder):
    task = rl.Task(
        name="scale-out",
        environment=str(folder),
        prompt="Replace b.",
        inject=lambda cluster: cluster["b"].destroy(),
        goals={"joined": lambda cluster: cluster["a"].exec("ping -c 1 -W 1 later").ok},
    )
    with rl.start(fleet, task) as episode:
        assert "destroyed" in str(episode.act("power-cycle b"))
        episode.act("power-cycle later")
        assert "later" in str(episode.act("later: hostname"))
        assert episode.score().reward == 1


def test_64_machines_with_long_names_know_each_other_and_can_be_parted(fleet, tmp_path):
    names = [f"a-name-that-is-as-long-as-one-can-be-{number:03}" for number in range(64)]
    on = [names[0], names[33], names[63]]
    off = "".join(f"[machine.{name}]\noff = true\n" for name in names if name not in on)
    (tmp_path / "environment.toml").write_text(f'machines = {names}\nmemory = "256MiB"\n{off}')
    cluster = fleet.create(tmp_path, "stepped")

    def reached_from_the_last() -> list[bool]:
        return [cluster[on[2]].exec(f"ping -c 1 -W 1 {name}").ok for name in on]

    assert [cluster[name].exec("hostname").stdout.strip() for name in on] == on
    assert reached_from_the_last() == [True, True, True]
    cluster.partition(on[1], on[2])
    assert reached_from_the_last() == [True, False, True]
    assert cluster.history()[-4].detail == f"{on[1]} <-> {on[2]}"
    cluster.heal()
    cluster.advance(5)
    assert reached_from_the_last() == [True, True, True]

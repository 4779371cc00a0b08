"""Faults that users give to guests: partitions, delays, losses, crashes and reboots."""

import re
from pathlib import Path

import probe
import pytest
from outages import kill

import coppice
from coppice.local import LocalFleet

EPOCH_S = 1_798_761_600


@pytest.fixture
def cluster(fleet) -> coppice.Cluster:
    return fleet.create("minimal", clock="stepped")


def reaches(cluster: coppice.Cluster, source: str, target: str) -> bool:
    return cluster[source].exec(f"ip neigh flush all; ping -c 1 -W 0.5 {target}").ok


def round_trip_ms(cluster: coppice.Cluster, source: str, target: str) -> float:
    """The second of two, since the first also asks for the address."""
    twice = f"ping -c 1 {target} >/dev/null; ping -c 1 {target}"
    return float(re.findall(r"time=([\d.]+)", cluster[source].exec(twice).check().stdout)[0])


def answered(cluster: coppice.Cluster) -> list[str]:
    return re.findall(r"seq=(\d+) ttl", cluster["m0"].exec("ping -c 200 -i 0.01 -W 1 m1").stdout)


def broken(cluster: coppice.Cluster) -> set[str]:
    for link in cluster.links():
        assert link.sent == link.delivered + link.in_flight + link.dropped
    return {f"{link.source}>{link.target}" for link in cluster.faults()}


@pytest.mark.parametrize("mtu", [9000, 65535])
def test_jumbo_frames_arrive_whole(cluster, mtu):
    for result in cluster.exec(f"ip link set eth0 mtu {mtu}"):
        result.check()
    pings = cluster["m0"].exec(f"ping -q -c 40 -i 0.001 -W 1 -s {mtu - 100} m1")
    assert " 0% packet loss" in pings.stdout
    assert not any(link.dropped for link in cluster.links())


@pytest.mark.parametrize("version", [4, None])
def test_a_long_frame_that_is_counted_as_delivered_has_arrived(fleet, version):
    cluster = fleet.create(Path(__file__).parent / "audit/pair", "stepped", machine_version=version)

    def count_vanished() -> int:
        counts = "cd /sys/class/net/eth0/statistics; cat rx_packets rx_dropped rx_errors"
        seen = sum(map(int, cluster["m1"].exec(counts).check().stdout.split()))
        return next(link.delivered for link in cluster.links() if link.target == "m1") - seen

    cluster.exec("ip link set eth0 mtu 9000")
    before = count_vanished()
    cluster["m0"].exec("ping -q -c 20 -i 0.01 -W 1 -s 8000 m1")
    assert count_vanished() - before < 5  # The environment's own pings go on.


def test_in_version_4_long_frames_stay_dropped_in_forks_and_after_restarts():
    def dropped(cluster: coppice.Cluster) -> int:
        return sum(link.dropped for link in cluster.links())

    with LocalFleet("1GiB", hosts=2, threads=2) as local, local.connect() as fleet:
        parent = fleet.create(Path(__file__).parent / "audit/pair", "stepped", machine_version=4)
        parent.exec("ip link set eth0 mtu 9000")
        before = dropped(parent)
        parent["m0"].exec("ping -c 1 m1; ping -q -c 20 -i 0.01 -W 1 -s 8000 m1")
        family = [parent, *parent.fork(1, hosts=["h0"]), *parent.fork(1, hosts=["h1"])]
        for stop in (lambda: None, lambda: kill(local, "h0", "h1"), local.down):
            stop()
            local.up()
            assert [dropped(each) for each in family] == [before + 20] * 3


@pytest.mark.xfail(reason="an export has no task log", raises=AssertionError, strict=True)
def test_in_version_4_long_frames_stay_dropped_in_an_import(fleet, tmp_path):
    cluster = fleet.create(Path(__file__).parent / "audit/pair", "stepped", machine_version=4)
    cluster.exec("ip link set eth0 mtu 9000")
    cluster["m0"].exec("ping -q -c 20 -i 0.01 -W 1 -s 8000 m1")
    imported = fleet.import_(cluster.export(tmp_path / "export"), clock="stepped")
    assert [each.dropped for each in imported.links()] == [each.dropped for each in cluster.links()]


def test_a_partition_parts_its_sides_in_forks_too_until_it_is_healed(cluster):
    cluster.partition(["m0", "m1"], "m2")
    [child] = cluster.fork(1)
    assert broken(child) == {"m0>m2", "m1>m2", "m2>m0", "m2>m1"}
    assert [reaches(child, "m0", other) for other in ("m1", "m2", "m3")] == [True, False, True]
    child.heal("m0")
    assert [reaches(child, other, "m2") for other in ("m0", "m1")] == [True, False]
    child.heal()
    assert not broken(child) and reaches(child, "m1", "m2")
    assert not reaches(cluster, "m0", "m2")

    child.partition(child["m4"], one_way=True)
    assert broken(child) == {"m4>m0", "m4>m1", "m4>m2", "m4>m3"}


def test_a_delay_is_added_each_way(cluster):
    cluster.delay("m0", "m1", seconds=0.2)
    cluster.delay("m0", "m2", seconds=0.2, one_way=True)
    assert 400 <= round_trip_ms(cluster, "m0", "m1") < 420
    assert 200 <= round_trip_ms(cluster, "m0", "m2") < 220
    assert round_trip_ms(cluster, "m0", "m3") < 20


def test_delayed_frames_arrive_exactly_once_in_every_copy(cluster):
    probe.install(cluster)
    assert all(cluster[name].exec("ping -c 1 m0").ok for name in cluster.machines)
    probe.start_packets(cluster)
    cluster.advance(0.1)
    cluster.delay("m0", seconds=0.005)
    cluster.advance(0.05)
    group = cluster.fork(2)
    assert sum(link.in_flight for link in group[0].faults()) > 0
    for copy in cluster, *group:
        probe.assert_packets_arrived_exactly_once(copy)


def test_siblings_lose_the_same_frames_unless_they_are_reseeded(cluster):
    assert reaches(cluster, "m0", "m1")
    cluster.drop("m0", "m1", rate=0.3, one_way=True)
    first, second = map(answered, cluster.fork(2))
    assert first == second and 90 < len(first) < 185
    assert answered(cluster.fork(1, reseed=True)[0]) != first


def test_faults_are_in_the_digest_and_the_export(fleet, cluster, tmp_path):
    whole, hurt = cluster.fork(2, paused=True)
    hurt.drop("m0", rate=0.5)
    assert hurt.digest() != whole.digest()
    assert fleet.import_(hurt.export(tmp_path / "hurt"), paused=True).faults() == hurt.faults()
    hurt.heal()
    assert hurt.digest() == whole.digest()
    for harm in lambda: hurt.partition(["m0"]), lambda: hurt.delay("m0", seconds=0.1):
        harm()
        assert hurt.digest() != whole.digest()
        hurt.heal()


def test_a_crashed_machine_stays_off_and_reboots_with_its_disk_and_the_time(cluster):
    machine = cluster["m1"]
    machine.exec("echo kept > /root/synced; sync; echo lost > /dev/shm/note").check()
    sleeper = machine.start("sleep 1000")
    machine.crash()
    with pytest.raises(coppice.MachineDown, match="crashed"):
        sleeper.wait()
    with pytest.raises(coppice.MachineDown, match="reboot it first"):
        machine.exec("true")
    cluster.advance(100)
    assert cluster.status().states["m1"] == "powered off"
    assert not reaches(cluster, "m0", "m1")

    machine.reboot()
    assert machine.exec("cat /root/synced /dev/shm/note").stdout == "kept\n"
    date = machine.exec("date +%s.%N")
    assert abs(float(date.stdout) - EPOCH_S - date.ended_ns / 1e9) < 0.05
    assert reaches(cluster, "m0", "m1") and not broken(cluster)


def test_faults_come_back_after_a_host_is_killed(local, cluster):
    cluster.partition("m4")
    cluster.drop("m0", "m1", rate=0.2)
    cluster.delay("m0", "m1", seconds=0.3)
    cluster["m3"].crash()
    cluster["m2"].reboot()
    cluster["m0"].exec("timeout 2 ping -i 0.01 m1")
    before = cluster.digest(), cluster.links()
    local.json("down", "--force")
    local.up()
    assert (cluster.digest(), cluster.links()) == before


def test_a_fault_that_makes_no_sense_changes_nothing(cluster):
    before = cluster.status().moment
    for refused, complaint in [
        (lambda: cluster.partition("m9"), "Its machines are"),
        (lambda: cluster.partition(), "names no link"),
        (lambda: cluster.partition("m0", ["m0", "m1"]), "only one"),
        (lambda: cluster.partition(cluster.machines), "names no link"),
        (lambda: cluster.heal([]), "empty"),
        (lambda: cluster.delay("m0", "m0", seconds=1), "names no link"),
        (lambda: cluster.delay("m0", seconds=1e6), "an hour"),
        (lambda: cluster.drop("m0", rate=30), "from 0 to 1"),
        (lambda: cluster.drop("m0", rate=float("nan")), "from 0 to 1"),
    ]:
        with pytest.raises((coppice.InvalidRequest, coppice.NotFound), match=complaint):
            refused()
    assert cluster.status().moment == before


def test_the_command_line(local, cluster):
    assert len(local.json("partition", cluster.id, "m0,m1", "m2")) == 4
    assert local.json("heal", cluster.id) == []
    local.json("delay", cluster.id, "m0", "m1", "--by", "20ms", "--one-way")
    [link] = local.json("drop", cluster.id, "m0", "m1", "--rate", "0.25", "--one-way")
    assert (link["source"], link["delay_ns"], link["loss"]) == ("m0", 20_000_000, 0.25)
    assert len(local.json("links", cluster.id)) == 20
    local.json("crash", cluster.id, "m2")
    assert cluster.status().states["m2"] == "powered off"
    local.json("reboot", cluster.id, "m2")
    assert cluster.status().states["m2"] == "running"


def test_a_machine_that_crashes_soon_after_its_first_boot_keeps_its_names(cluster):
    cluster["m0"].reboot()
    assert cluster["m0"].exec("uname -n").stdout == "m0\n"
    assert reaches(cluster, "m0", "m1")


def test_a_machines_methods_of_text_do_not_pass_for_faults(base):
    machine = base["m3"]
    for method in machine.partition, machine.split, machine.join:
        for other in "m0", base["m0"], ["m0", "m1"]:
            with pytest.raises(TypeError, match=r"cluster\.(partition|heal)"):
                method(other)
    assert machine.partition("3") == ("m", "3", "") and machine.split(".") == ["m3"]

"""While other hosts cannot reach one that the client can, a group's calls give the same results."""

import os
import re
import signal
import socket
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from typing import Any

import pytest
from backups import site, small_cluster
from outages import Wire, connect_to, free_address, joined, log_of
from test_copies import holders
from waiting import eventually

import coppice
from coppice.arguments import Clock
from coppice.blocking import group_calls, shares
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api


class Firewall(Wire):
    """Can refuse the connections of one process."""

    refused_pid = 0
    is_silent = False  # It takes what that process sends, and passes nothing on.

    def _carry(self, caller: socket.socket) -> None:
        if self.refused_pid:
            ask = ["ss", "-Htnp", "sport", "=", f":{caller.getpeername()[1]}"]
            if f"pid={self.refused_pid}," in subprocess.check_output(ask, text=True):
                with suppress(OSError), caller:
                    while self.is_silent and caller.recv(1 << 16):
                        pass
                return
        super()._carry(caller)


@pytest.fixture
def local() -> Iterator[LocalFleet]:
    with LocalFleet("4GiB", threads=2, env={"COPPICE_REBALANCE": "off"}) as local:
        yield local


@pytest.fixture
def wire(local) -> Iterator[Firewall]:
    """By which everyone reaches host x."""
    with closing(Firewall(free_address())) as wire, joined(local, "x", behind=wire):
        yield wire


@pytest.fixture
def fleet(local, wire) -> Iterator[coppice.Fleet]:
    with local.connect(patience=60) as fleet:
        yield fleet


def parted_siblings(local: LocalFleet, fleet: coppice.Fleet, clock: Clock) -> coppice.Group:
    """The second is on x, with all its pages, though the group's handle has it on h0."""
    group = fleet.create("minimal", clock, host="h0").fork(2, hosts=["h0"])
    with local.connect() as operator:
        operator.get(group[1].id).move("x")
        assert operator.check().problems == []
    return group


def cut_from_h0(wire: Firewall, fleet: coppice.Fleet) -> None:
    [wire.refused_pid] = (each.pid for each in fleet.hosts() if each.name == "h0")
    wire.drop_connections()


def test_a_group_is_advanced_digested_faulted_and_paused(local, wire, fleet):
    group = parted_siblings(local, fleet, "stepped")
    before = group[0].digest()
    cut_from_h0(wire, fleet)

    group.advance(1)
    group.partition(["m0"])
    assert all(each.faults() for each in group)
    first, second = group.digests()
    assert first == second != before

    group.pause()
    for each in group:
        with pytest.raises(coppice.Paused):
            each["m0"].exec("true")
    group.resume()
    assert [each.stdout for each in group.exec("echo on", "m0")] == ["on\n"] * 2

    group[1].prune()
    with pytest.raises(coppice.ClusterNotFound):
        group.heal()
    assert group[0].faults()


def test_the_command_line_digests_pauses_and_advances_clusters_on_both_sides(local, wire, fleet):
    group = parted_siblings(local, fleet, "stepped")
    group[1].advance(1)
    digests = dict(zip((each.id for each in group), group.digests()))
    cut_from_h0(wire, fleet)

    assert local.json("digest", *digests) == digests
    local.json("pause", *digests)
    assert [each["paused"] for each in local.json("list") if each["id"] in digests] == [True] * 2
    local.json("resume", *digests)
    for cluster in digests:
        local.json("advance", cluster, "1")


def test_a_divided_call_is_not_called_refused_once_one_share_has_had_it():
    class PartedHosts:
        def call(self, method, request, reply_type, share):
            if len(share) > 1:
                raise shares.Divided()
            if share[0].host == "full":
                raise coppice.DiskFull("no room")

    connection: Any = PartedHosts()
    clusters = [api.Cluster(id=host, host=host) for host in ("sound", "full")]
    with pytest.raises(coppice.Unavailable, match="has begun.*no room"):
        group_calls.give(connection, clusters, api.AdvanceRequest())
    with pytest.raises(coppice.DiskFull):
        group_calls.give(connection, clusters[1:], api.AdvanceRequest())


def test_a_call_is_divided_though_a_member_is_pruned_meanwhile(local, wire, fleet):
    pair = parted_siblings(local, fleet, "stepped")
    [loser] = pair[0].fork(1, hosts=["h0"])
    cut_from_h0(wire, fleet)
    with ThreadPoolExecutor() as threads:
        fault = threads.submit(fleet.group([*pair, loser]).partition, ["m0"])
        eventually(loser.faults, "the call has begun")
        loser.prune()
        fault.result()
    assert all(each.faults() for each in pair)


def test_a_command_that_was_passed_on_is_not_abandoned_while_another_share_runs(local, wire, fleet):
    def has_begun(cluster: coppice.Cluster) -> bool:
        return other.get(cluster.id)["m0"].exec("test -e /run/begun").exit_code == 0

    group = parted_siblings(local, fleet, "live")
    cut_from_h0(wire, fleet)
    script = "echo once >>/run/begun; until [ -e /run/end ]; do sleep 0.2; done; cat /run/begun"
    with local.connect() as other, ThreadPoolExecutor() as threads:
        results = threads.submit(group.exec, script, "m0")
        try:
            eventually(lambda: all(map(has_begun, group)), "it runs in both")
        finally:
            for each in group:
                other.get(each.id)["m0"].exec("touch /run/end").check()
        assert [each.stdout for each in results.result()] == ["once\n"] * 2


def test_a_host_that_only_its_peer_cannot_reach_is_not_called_down(local, wire, fleet):
    cut_from_h0(wire, fleet)
    assert [each.serving for each in fleet.hosts()] == [True, True]
    assert " down" not in local.run("hosts").stdout
    findings = local.run("doctor").stdout
    assert "h0 cannot reach x" in findings and "x is down" not in findings


def test_a_large_input_reaches_its_third_disk_through_another_host(local, wire, fleet, rng):
    with joined(local, "y"):
        cluster = fleet.create("minimal", "stepped", host="h0")
        cut_from_h0(wire, fleet)
        cluster["m0"].write("/root/file", data := rng.randbytes(100_000))
        assert cluster["m0"].read("/root/file") == data
        assert sorted(holders(local, data[5000:5032])) == ["h0", "x", "y"]


def test_a_host_that_none_can_reach_stops_no_large_input(local, wire, fleet, rng):
    with joined(local, "y"):
        cluster = fleet.create("minimal", "stepped", host="h0")
        wire.cut = {"requests", "replies"}
        wire.drop_connections()
        cluster["m0"].write("/root/file", data := rng.randbytes(100_000))
        assert sorted(holders(local, data[5000:5032])) == ["h0", "y"]
        wire.cut = set()
        eventually(lambda: "x" in holders(local, data[5000:5032]), "the third copy is made")


def test_a_cut_between_two_hosts_leaves_no_large_input_on_one_disk(local, wire, fleet, rng):
    cluster = fleet.create("minimal", "stepped", host="h0")
    cut_from_h0(wire, fleet)
    data = rng.randbytes(100_000)
    with local.connect(patience=20) as hasty, pytest.raises(coppice.Unavailable):
        hasty.get(cluster.id)["m0"].write("/root/file", data)
    wire.refused_pid = 0
    cluster["m0"].write("/root/file", data)
    assert sorted(holders(local, data[5000:5032])) == ["h0", "x"]


def test_a_cluster_moves_across_a_cut_link(local, wire, fleet):
    with joined(local, "y"), local.connect(patience=3) as hasty:
        cluster = hasty.get(fleet.create("minimal", "stepped", host="h0").id)
        cut_from_h0(wire, fleet)
        cluster.move("x")
        assert cluster.host == "x"


@pytest.fixture
def to_y(local, wire) -> Iterator[Firewall]:
    with closing(Firewall(free_address())) as to_y, joined(local, "y", behind=to_y):
        yield to_y


def part_x_and_y(fleet: coppice.Fleet, to_x: Firewall, to_y: Firewall, silently: bool) -> None:
    pids = {each.name: each.pid for each in fleet.hosts()}
    to_x.refused_pid, to_y.refused_pid = pids["y"], pids["x"]
    for each in (to_x, to_y):
        each.is_silent = silently
        each.drop_connections()


@pytest.mark.parametrize("silently", [False, True])
def test_a_diff_a_move_and_a_drain_cross_a_cut_link(local, wire, to_y, fleet, silently):
    cluster = fleet.create("minimal", "stepped", host="x")
    [other] = cluster.fork(1, hosts=["y"])
    part_x_and_y(fleet, wire, to_y, silently)
    cluster["m0"].exec("head -c 8M /dev/urandom >/root/file").check()
    digest = cluster.digest()

    assert "/root/file" in local.run("diff", "--files", other.id, cluster.id).stdout
    cluster.move("y")
    assert (cluster.host, cluster.digest()) == ("y", digest)
    assert fleet.drain("h0") == []
    assert sorted(fleet.drain("y")) == sorted([cluster.id, other.id])
    assert (fleet.get(cluster.id).host, cluster.digest()) == ("x", digest)


def test_calls_go_round_a_cut_link_by_any_host_and_only_until_it_is_mended(local, wire, to_y):
    def carriers() -> list[str]:
        return re.findall(r"the link to x is cut, so calls go through (\w+)", log_of(local, "h0"))

    def count_tunnel_threads() -> int:
        names = subprocess.check_output(["ps", "-L", "-o", "comm=", "-p", str(h0)], text=True)
        return names.split().count("tunnel")

    with joined(local, "z"), connect_to(local, "h0", 60) as fleet:
        cluster = fleet.create("minimal", "stepped", host="h0")
        cut_from_h0(wire, fleet)
        h0 = wire.refused_pid
        eventually(lambda: fleet.hosts() and carriers(), "a third host carries the calls")
        assert "h0 cannot reach x" in local.run("doctor").stdout

        [carrier] = (each for each in fleet.hosts() if each.name == carriers()[-1])
        os.kill(carrier.pid, signal.SIGKILL)
        cluster.move("x")
        assert carriers()[-1] != carrier.name

        wire.refused_pid = 0
        eventually(lambda: count_tunnel_threads() == 0, "its tunnels have closed")
        assert "h0 cannot reach x" not in local.run("doctor").stdout


def test_copies_that_went_round_a_cut_link_are_freed(local, wire, to_y, fleet, rng):
    cluster = fleet.create("minimal", "stepped", host="x")
    part_x_and_y(fleet, wire, to_y, silently=False)
    cluster["m0"].exec("cat >/dev/null", stdin=(data := rng.randbytes(8 << 20))).check()
    assert "y" in holders(local, data[5000:5032])
    cluster.prune()
    eventually(lambda: "y" not in holders(local, data[5000:5032]), "y has freed it")


def test_the_command_line_goes_round_through_hosts_that_it_has_learned_of(tmp_path):
    with (
        site() as (local, fleet),
        closing(Firewall(free_address())) as wire,
        joined(local, "x", behind=wire),
        joined(local, "y"),
    ):
        id = small_cluster(fleet, tmp_path, host="x").id
        local.json("hosts")
        cut_from_h0(wire, fleet)
        local.json("fork", id)
        local.json("export", id, tmp_path / "export")
        local.json("capture", id, tmp_path / "capture")
        local.json("check", "--patience=2m")

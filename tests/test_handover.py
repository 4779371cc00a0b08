"""A host that is told to stop first gives its clusters to the others."""

import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from threading import Event

import pytest
from failing_disk import FailingDisk
from outages import joined, log_of, pid_of, running
from test_copies import MIB, checkpoint, holders, store_of
from test_failover import note, notes, root_on
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet

LEAVERS = ["x0", "x1", "x2"]
DISK_IS_NEEDED = 3  # As in src/host/stopping.h.


def terminate(local: LocalFleet, *names: str) -> None:
    pids = [pid_of(local, name) for name in names]
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    eventually(lambda: not any(map(running, pids)), f"{names} have stopped")


def owners(fleet: coppice.Fleet) -> dict[str, str]:
    return {cluster.id: cluster.host for cluster in fleet.list()}


def test_clusters_in_use_move_and_each_command_happens_once():
    with LocalFleet("2GiB", 3, 2) as local, local.connect() as fleet, ThreadPoolExecutor() as pool:
        root = root_on(fleet, "h0")
        resting = root.fork(2, paused=True, hosts=["h0"])
        busy = [*root.fork(2, hosts=["h0"]), *root.fork(1, clock="live", hosts=["h0"])]
        digests = resting.digests()
        stopped = Event()

        def count(cluster: coppice.Cluster) -> list[str]:
            written = ["root"]
            while not stopped.is_set():
                written.append(str(len(written)))
                note(cluster, written[-1])
            return written

        counts = [pool.submit(count, cluster) for cluster in busy]
        try:
            terminate(local, "h0")
        finally:
            stopped.set()
        assert "h0" not in owners(fleet).values()
        written = [each.result() for each in counts]  # A last command may still be on its way.
        assert [notes(cluster) for cluster in busy] == written
        assert resting.digests() == digests
        assert "handed over 6 clusters" in log_of(local, "h0")
        assert "is lost" not in log_of(local, "h1") + log_of(local, "h2")


def test_a_cluster_that_is_still_being_recovered_is_not_waited_for():
    with LocalFleet("2GiB", 2, 2) as local, local.connect() as fleet:
        root = root_on(fleet, "h0")
        local.down()
        local.up(env={"COPPICE_PLANT": "recovery.stalls"})
        os.kill(stalling := pid_of(local, "h1"), signal.SIGINT)
        eventually(lambda: not running(stalling), "h1 has stopped")
        local.up()
        assert owners(fleet) == {root.id: "h0"}
        terminate(local, "h0")
        assert owners(fleet) == {root.id: "h1"}
        assert notes(root) == ["root"]


def test_clusters_stay_where_they_are_when_the_whole_fleet_stops():
    with LocalFleet("2GiB", 3, 2) as local, local.connect() as fleet:
        group = root_on(fleet, "h0").fork(3, hosts=["h0", "h1", "h2"])
        before = owners(fleet), group.digests()
        local.down()
        local.up()
        assert (owners(fleet), group.digests()) == before
        terminate(local, "h0", "h1", "h2")
        local.up()
        assert group.digests() == before[1]


@pytest.mark.parametrize("operation", ["sync", "read"])
def test_a_host_whose_disk_hangs_hands_its_clusters_over(tmp_path, operation):
    disk = FailingDisk(tmp_path)
    with LocalFleet("2GiB", 3, 1, env=disk.env) as local, local.connect() as fleet:
        root = root_on(fleet, "h0")
        with disk.failing(operation, "delay", local.dir / "hosts/h0/store"):
            os.kill(pid_of(local, "h0"), signal.SIGTERM)
            eventually(lambda: owners(fleet) != {root.id: "h0"}, "another host has the cluster")
            assert "disk has not answered" not in log_of(local, "h0"), "it waited for a failover"
            assert notes(root) == ["root"]


def test_a_host_whose_disk_hangs_still_stops_and_its_clusters_go_on(tmp_path):
    disk = FailingDisk(tmp_path)
    with LocalFleet("1GiB", 3, 2, disk.env) as local, local.connect() as fleet:
        root = root_on(fleet, "h0")
        with disk.failing("read", "delay", local.dir / "hosts/h0/store"):
            terminate(local, "h0")
            assert notes(root) == ["root"] and owners(fleet)[root.id] != "h0"


def test_a_host_whose_note_of_etcd_hangs_hands_its_clusters_over(tmp_path):
    disk = FailingDisk(tmp_path)
    with LocalFleet("1GiB", 2, 1, disk.env) as local, local.connect() as fleet:
        root_on(fleet, "h0")
        with disk.failing("write", "delay", local.dir / "hosts/h0/etcd-revision"):
            os.kill(pid_of(local, "h0"), signal.SIGTERM)
            outcomes = "handed over", "disk has not answered"
            eventually(lambda: any(each in log_of(local, "h0") for each in outcomes), "it is over")
            assert "handed over 1 clusters" in log_of(local, "h0")


def stop_together(*hosts: subprocess.Popen[bytes]) -> list[int]:
    for host in hosts:
        host.terminate()
    return [host.wait(PATIENCE_S) for host in hosts]


def await_environment(fleet: coppice.Fleet) -> None:
    eventually(
        lambda: all(each.counters["environments_held"] for each in fleet.hosts()),
        "every host has the environment",
    )


def treasure_on_three_leavers(local: LocalFleet, fleet: coppice.Fleet, rng) -> tuple[str, bytes]:
    """A cluster whose large input is on x0, x1 and x2 alone, and which no other host has read."""
    cluster = fleet.create("minimal", clock="stepped", host="x0", history=3600)
    cluster["m0"].exec("cat >/dev/null", stdin=(data := rng.randbytes(MIB))).check()
    checkpoint(fleet, cluster)  # So no move replays the input, though the past needs it.
    cluster.pause()
    assert holders(local, sample := data[1000:1032]) == LEAVERS
    return cluster.id, sample


def test_hosts_that_leave_together_leave_nothing_that_only_they_have(rng):
    with LocalFleet("1GiB", 2, 1) as local, local.connect() as fleet, ExitStack() as stack:
        leavers = [stack.enter_context(joined(local, name)) for name in LEAVERS]
        cluster_id, sample = treasure_on_three_leavers(local, fleet, rng)
        assert stop_together(*leavers) == [0, 0, 0]
        for name in LEAVERS:
            shutil.rmtree(local.dir / "hosts" / name)
        assert holders(local, sample) == ["h0", "h1"]
        cluster = fleet.get(cluster_id)
        assert cluster.fork(1, at=cluster.history().now)
        assert not [each for each in fleet.check().problems if " 0 of " in each]


def test_a_host_exits_with_1_if_no_host_that_stays_takes_its_last_copies(tmp_path, rng):
    disk = FailingDisk(tmp_path)
    with (
        LocalFleet("1GiB", 1, 1, disk.env) as local,
        local.connect() as fleet,
        ExitStack() as stack,
    ):
        leavers = [stack.enter_context(joined(local, name)) for name in LEAVERS]
        treasure_on_three_leavers(local, fleet, rng)
        with disk.failing("write", "no room", store_of(local, "h0")):
            assert stop_together(*leavers) == [1, 1, 1]
        assert "keep this host's disk" in log_of(local, "x1")


@pytest.mark.parametrize("others", ["stop at the same moment", "have stopped already"])
def test_a_host_makes_its_last_checkpoints_when_the_whole_fleet_stops(others):
    with LocalFleet("1GiB", 1, 1) as local, local.connect() as fleet, ExitStack() as stack:
        loaded, empty = (stack.enter_context(joined(local, name)) for name in ("x0", "x1"))
        group = root_on(fleet, "x0").fork(24, hosts=["x0"])
        group.exec_each([f"echo {each.id} >/run/id" for each in group], "m0")
        digests = group.digests()
        await_environment(fleet)  # So that x1 has something on its disk.
        first = pid_of(local, "h0")
        if others == "have stopped already":
            terminate(local, "h0")
            assert stop_together(empty) == [DISK_IS_NEEDED]
            assert stop_together(loaded) == [DISK_IS_NEEDED]
        else:
            os.kill(first, signal.SIGTERM)
            assert stop_together(loaded, empty) == [DISK_IS_NEEDED] * 2
        assert all(f"checkpointed {each.id}" in log_of(local, "x0") for each in group)
        eventually(lambda: not running(first), "h0 has stopped")
        local.up()
        with joined(local, "x0"), joined(local, "x1"):
            assert group.digests() == digests
            eventually(lambda: fleet.check().problems == [], "every checkpoint has its copies")

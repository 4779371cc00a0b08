"""A host that is alive but slow finds that out, says why, and gets no groups until it is well."""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from failing_disk import FailingDisk
from outages import joined, stopped
from waiting import eventually

import coppice
from coppice.local import LocalFleet

# Only this host checks itself, so a crowded machine cannot make the others sick as well.
PATIENT = "patient"
CHECKUPS = {"COPPICE_CHECKUPS": "on"}
# The test's machine may really lose CPU time. That sickness would hide a slow disk, and the room
# that it takes from the host would send groups away.
NO_STEAL = CHECKUPS | {"COPPICE_PLANT": "placement.lenient"}
# Only a move can then take a cluster from its host, however long one pause happens to last.
NO_FAILOVER = {"COPPICE_TIMINGS": "failover_settles=3600"}


@contextmanager
def repeating(fault: Callable[[], None]) -> Iterator[None]:
    is_over = threading.Event()

    def repeat() -> None:
        while not is_over.wait(0.1):
            fault()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def sickness(fleet: coppice.Fleet) -> str | None:
    """None while the host does not answer."""
    serving = {host.name: host.sickness for host in fleet.hosts() if host.serving}
    return serving.get(PATIENT)


def hosts_of_a_group(parent: coppice.Cluster, n: int) -> set[str]:
    with parent.fork(n) as group:
        assert {result.stdout for result in group.exec("hostname", machine="m0")} == {"m0\n"}
        return {cluster.host for cluster in group}


def test_groups_avoid_a_host_with_a_slow_disk_unless_there_is_no_other_room(tmp_path):
    disk = FailingDisk(tmp_path)
    with (
        LocalFleet("4GiB", 2, 2) as local,
        local.connect() as fleet,
        joined(local, PATIENT, env=NO_STEAL | disk.env),
    ):

        def delay_a_sync() -> None:
            with disk.failing("sync", "delay", local.dir / f"hosts/{PATIENT}/checkup"):
                eventually(lambda: disk.hits, "it syncs")
                time.sleep(0.3)

        parent = fleet.create("minimal", clock="stepped", host=PATIENT)
        with repeating(delay_a_sync):
            eventually(lambda: sickness(fleet) == "disk", "it blames its disk")
            eventually(
                lambda: f"{PATIENT} is sick: its disk" in local.run("doctor").stdout,
                "the doctor says so",
            )
            eventually(lambda: PATIENT not in hosts_of_a_group(parent, 2), "a group leaves it")
            assert hosts_of_a_group(parent, 1) == {PATIENT}
            for name in "h0", "h1":
                fleet.drain(name)
            assert hosts_of_a_group(parent, 2) == {PATIENT}
            for name in "h0", "h1":
                fleet.drain(name, undo=True)
        eventually(lambda: hosts_of_a_group(parent, 2) == {PATIENT}, "groups stay on it again")


def test_a_host_that_keeps_pausing_moves_its_clusters_away():
    with (
        LocalFleet("4GiB", 2, 2, NO_FAILOVER) as local,
        local.connect() as fleet,
        joined(local, PATIENT, env=CHECKUPS) as process,
    ):

        def pause() -> None:
            with stopped(process.pid):
                time.sleep(0.15)

        def has_left() -> bool:
            assert cluster["m0"].exec("cat /run/mark").stdout == "kept\n"
            return fleet.get(cluster.id).host != PATIENT

        [cluster] = fleet.create("minimal", clock="stepped", host=PATIENT).fork(1)
        cluster["m0"].exec("echo kept > /run/mark").check()
        with repeating(pause):
            eventually(lambda: sickness(fleet) == "pauses", "it notices its pauses")
            eventually(has_left, "its cluster has left")
        assert "moving" in (local.dir / f"logs/{PATIENT}.log").read_text()


def test_a_host_that_has_crashed_soon_after_starting_says_so():
    with LocalFleet("1GiB", 1, 1) as local, local.connect() as fleet:
        with joined(local, PATIENT, env=CHECKUPS) as process:
            eventually((local.dir / f"hosts/{PATIENT}/running").exists, "it serves")
            assert sickness(fleet) != "restarts"
            process.kill()
        with joined(local, PATIENT, env=CHECKUPS):
            eventually(lambda: sickness(fleet) == "restarts", "it says that it has crashed")

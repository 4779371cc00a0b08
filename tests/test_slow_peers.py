"""A host that is slow to send a page is waited for. Giving up would cost a replay."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from failing_disk import FailingDisk
from outages import log_of, stopped
from waiting import eventually

import coppice
from coppice.local import LocalFleet

SUM = "md5sum /run/hoard"
# Longer than a host waits for one that is silent, and shorter than anything takes to count as hung.
STALL_S = 7


def hoarder(fleet: coppice.Fleet) -> tuple[coppice.Cluster, str]:
    """A cluster on h0 with pages of its own, and their checksum."""
    cluster = fleet.create("minimal", clock="stepped", host="h0")
    cluster["m0"].exec("head -c 8M /dev/urandom > /run/hoard").check()
    checksum = cluster["m0"].exec(SUM).check().stdout
    cluster.advance(1)
    return cluster, checksum


def test_a_sibling_is_not_rebuilt_because_its_lender_is_slow() -> None:
    env = {"COPPICE_PLANT": "data.fetch_only_on_demand,data.nothing_is_hot"}
    with LocalFleet("1GiB", 3, 2, env) as local, local.connect() as fleet:
        parent, checksum = hoarder(fleet)
        [sibling] = parent.fork(1, hosts=["h1"])
        sibling["m0"].exec("true").check()
        with ThreadPoolExecutor() as pool:
            with stopped(fleet.hosts()[0].engine_pid):
                summed = pool.submit(sibling["m0"].exec, SUM)
                time.sleep(STALL_S)
            assert summed.result().check().stdout == checksum
        assert "lost a page" not in log_of(local, "h1")


def test_a_recovery_does_not_begin_again_because_its_holder_is_slow(tmp_path: Path) -> None:
    disk = FailingDisk(tmp_path)
    env = {**disk.env, "COPPICE_PLANT": "data.never_lend"}
    with LocalFleet("1GiB", 1, 2, env) as local, local.connect() as fleet:
        parent, checksum = hoarder(fleet)
        parent.protect()
        eventually(lambda: f"checkpointed {parent.id}" in log_of(local, "h0"), "it is saved")
        store = Path(fleet.hosts()[0].dir) / "store"

        def sum_in_a_fork() -> str:
            return parent.fork(1, hosts=["h1"])[0]["m0"].exec(SUM).check().stdout

        with ThreadPoolExecutor() as pool:
            with disk.failing("read", "delay", store):
                local.json("up", "--hosts=2")
                summed = pool.submit(sum_in_a_fork)
                eventually(lambda: disk.hits > 0, "a holder has been asked")
                time.sleep(STALL_S)
            assert summed.result() == checksum
        log = log_of(local, "h1")
        assert "cannot be recovered" not in log and "lost a page" not in log

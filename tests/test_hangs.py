"""Hosts that hang without dying, and hosts that only look as if they had."""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import TypeVar

import pytest
from failing_disk import FailingDisk
from outages import connect_to, free_address, halt, joined, log_of, paused, running, stopped
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import PROGRAM, LocalFleet

T = TypeVar("T")

HUNG_AFTER_S = 12  # kHungAfter.
SPARE_THREADS = 64  # kMaxSpareThreads.
APPEND = "echo once >> /root/log; cat /root/log"


@contextmanager
def hosts(count: int, plant: str = "") -> Iterator[tuple[LocalFleet, coppice.Fleet]]:
    env = {"COPPICE_PLANT": plant} if plant else {}
    with LocalFleet("4GiB", count, threads=2, env=env) as local:
        with local.connect(patience=PATIENCE_S) as fleet:
            yield local, fleet


def ends(call: Callable[[], T]) -> T:
    """Fails, where the call would hang."""
    pool = ThreadPoolExecutor()
    try:
        return pool.submit(call).result(PATIENCE_S)
    finally:
        pool.shutdown(wait=False)


@contextmanager
def held(pid: int, thread_name: str) -> Iterator[None]:
    def is_wanted(thread: str) -> bool:
        with suppress(OSError):  # It has just ended.
            return Path(f"/proc/{pid}/task/{thread}/comm").read_text() == thread_name + "\n"
        return False

    # They are listed in the order of their starts. Later ones inherit their names.
    thread = next(each for each in os.listdir(f"/proc/{pid}/task") if is_wanted(each))
    command = [sys.executable, str(Path(__file__).with_name("hold_thread.py")), thread]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as tracer:
        try:
            assert tracer.stdout and tracer.stdout.readline() == "held\n"
            yield
        finally:
            tracer.kill()


def test_a_stopped_engine_is_replaced_and_no_cluster_is_blamed():
    with hosts(1) as (local, fleet):
        cluster, twin = fleet.create("minimal", clock="stepped").fork(2)
        twin["m0"].exec(APPEND).check()
        halt(fleet.hosts()[0].engine_pid)
        assert ends(lambda: cluster["m0"].exec(APPEND, timeout=5)).stdout == "once\n"
        assert cluster.digest() == twin.digest()
        assert "the engine stopped: UNAVAILABLE: the engine was killed" in log_of(local, "h0")


def test_a_host_whose_engine_is_stopped_can_be_drained():
    with hosts(3, "placement.lenient") as (local, fleet):
        cluster = fleet.create("minimal", clock="stepped", host="h1")
        cluster["m0"].exec(APPEND).check()
        [engine] = [host.engine_pid for host in fleet.hosts() if host.name == "h1"]
        halt(engine)
        ends(lambda: local.json("drain", "h1"))
        assert fleet.get(cluster.id).host != "h1"
        assert cluster["m0"].exec(APPEND).stdout == "once\n" * 2


@pytest.mark.parametrize("count", [1, 3])
def test_a_host_whose_loop_is_stuck_restarts(count):
    with hosts(count) as (local, fleet):
        cluster = fleet.create("minimal", clock="stepped", host="h0")
        cluster["m0"].exec(APPEND).check()
        [daemon] = [host.pid for host in fleet.hosts() if host.name == "h0"]
        with held(daemon, "loop"):
            assert ends(lambda: cluster["m0"].exec(APPEND)).stdout == "once\n" * 2
        assert log_of(local, "h0").count("thread has been stuck") == 1


def test_a_time_to_live_stands_still_while_the_only_host_is_stuck():
    with hosts(1) as (_, fleet):
        cluster = fleet.create("minimal", paused=True)
        daemon = fleet.hosts()[0].pid
        cluster.expire(HUNG_AFTER_S - 1)
        with held(daemon, "loop"):
            ends(lambda: cluster.expire(None))
        assert [each.id for each in fleet.list()] == [cluster.id]


def test_renewals_are_served_while_a_hung_disk_has_every_spare_thread(tmp_path):
    def spare_threads() -> int:
        return subprocess.getoutput(f"cat /proc/{daemon}/task/*/comm").split().count("spare")

    disk = FailingDisk(tmp_path)
    with LocalFleet("4GiB", threads=2, env=disk.env) as local, local.connect() as fleet:
        daemon = fleet.hosts()[0].pid
        group = fleet.create("minimal", clock="stepped").fork(16)
        machines = [machine for cluster in group for machine in cluster]
        with ThreadPoolExecutor(len(machines)) as pool:
            with disk.failing("sync", "delay", local.dir / "hosts/h0/store"):
                writes = [pool.submit(m.write, "/root/f", os.urandom(50_000)) for m in machines]
                eventually(lambda: spare_threads() >= SPARE_THREADS, "the writes have them all")
                eventually(lambda: disk.hits > 0, "the disk hangs")
                for _ in range(20):
                    ends(lambda: fleet.list().expire(1000))
            for write in writes:
                write.result()


@pytest.mark.parametrize("thread", ["writer", "mirror"])
def test_a_host_whose_journal_is_stuck_restarts(thread):
    with hosts(1) as (local, fleet):
        cluster = fleet.create("minimal", clock="stepped")
        cluster["m0"].exec(APPEND).check()
        with held(fleet.hosts()[0].pid, thread):
            [fork] = ends(lambda: cluster.fork(1))
        assert fork["m0"].exec(APPEND).stdout == "once\n" * 2
        assert log_of(local, "h0").count(f"{thread} thread has been stuck") == 1


@contextmanager
def new_host(local: LocalFleet) -> Iterator[None]:
    words = [str(PROGRAM), "host", f"--dir={local.dir}/hosts/new", "--memory=1GiB"]
    with open(local.dir / "logs/new.log", "w") as log, subprocess.Popen(
        [*words, f"--listen={free_address()}"],
        env={**os.environ, "COPPICE_DIR": str(local.dir)},
        stdout=log,
        stderr=log,
    ) as new:
        try:
            eventually(lambda: "serves on" in log_of(local, "new"), "it serves")
            yield
        finally:
            new.kill()


def test_a_host_that_has_just_joined_is_listed():
    with hosts(1) as (local, fleet), held(fleet.hosts()[0].pid, "mirror"), new_host(local):
        assert [each.name for each in fleet.hosts()] == ["h0", "new"]


def test_a_host_that_has_just_joined_takes_a_fork():
    with hosts(1) as (local, fleet), ThreadPoolExecutor() as pool, ExitStack() as holding:
        cluster = fleet.create("minimal", clock="stepped")
        holding.enter_context(held(fleet.hosts()[0].pid, "mirror"))
        with new_host(local):
            forking = pool.submit(cluster.fork, 1, hosts=["new"])
            wait([forking], timeout=2)  # For the request to meet the mirror that is behind.
            holding.close()
            assert [fork.host for fork in forking.result(PATIENCE_S)] == ["new"]


def test_a_host_whose_disk_hangs_gives_up_its_clusters(tmp_path):
    disk = FailingDisk(tmp_path)
    with LocalFleet("2GiB", 3, 2, disk.env) as local, local.connect(PATIENCE_S) as fleet:
        cluster = fleet.create("minimal", clock="stepped", host="h0")
        with disk.failing("sync", "delay", local.dir / "hosts/h0/store"):
            ends(lambda: cluster["m0"].write("/root/file", bytes(range(256)) * 400))
            assert fleet.get(cluster.id).host != "h0"
        eventually(lambda: all(host.serving for host in fleet.hosts()), "h0 is back")
        assert cluster["m0"].read("/root/file") == bytes(range(256)) * 400


def test_a_stalled_note_of_etcds_progress_counts_as_a_hung_disk_and_not_a_stuck_thread(tmp_path):
    disk = FailingDisk(tmp_path)
    with LocalFleet("2GiB", threads=2, env=disk.env) as local, local.connect(PATIENCE_S) as fleet:
        cluster = fleet.create("minimal", clock="stepped")
        with joined(local, "x"):
            other = fleet.create("minimal", paused=True, host="x")
            with disk.failing("write", "delay", local.dir / "hosts/h0/etcd-revision"):
                with connect_to(local, "x", PATIENCE_S) as at_x:
                    at_x.get(other.id).protect()
                eventually(lambda: disk.hits, "h0 notes what x wrote")
                assert ends(lambda: cluster["m0"].exec(APPEND)).stdout == "once\n"
                eventually(lambda: "disk has not answered" in log_of(local, "h0"), "h0 says so")
                eventually(lambda: fleet.get(cluster.id).host == "x", "x takes over")
                assert ends(lambda: cluster["m0"].exec(APPEND)).stdout == "once\n" * 2
        assert "thread has been stuck" not in log_of(local, "h0")


def test_a_host_whose_own_disk_has_stalled_adopts_nothing(tmp_path):
    """When every disk stalls, leases lapse one after another. Here a pause makes h1's lapse."""
    disk = FailingDisk(tmp_path)
    with LocalFleet("2GiB", 2, 2, disk.env) as local, local.connect(PATIENCE_S) as fleet:
        own, other = [fleet.create("minimal", clock="stepped", host=it) for it in ("h0", "h1")]
        other["m0"].exec("true").check()
        with ThreadPoolExecutor() as pool, ExitStack() as faults:
            faults.enter_context(disk.failing("sync", "delay", local.dir / "hosts/h0/store"))
            pool.submit(own["m0"].write, "/root/file", os.urandom(100_000))
            eventually(lambda: "has not answered" in log_of(local, "h0"), "h0's disk has stalled")
            with paused(local, "h1"):
                time.sleep(12)  # A lease, and the time that a failover takes.
                assert "h1 is lost" not in log_of(local, "h0")
                faults.close()
                eventually(lambda: "h1 is lost" in log_of(local, "h0"), "h0 takes over after all")


def test_copies_go_round_a_host_whose_disk_hangs(tmp_path):
    disk = FailingDisk(tmp_path)
    env = {**disk.env, "COPPICE_PLANT": "data.lenient"}  # So that h1 is not asked last anyway.
    with LocalFleet("2GiB", 4, 2, env) as local, local.connect(PATIENCE_S) as fleet:
        cluster = fleet.create("minimal", clock="stepped", host="h0")
        with disk.failing("sync", "delay", local.dir / "hosts/h1/store"):
            ends(lambda: cluster["m0"].write("/root/file", os.urandom(100_000)))
            cluster.protect()
            eventually(lambda: "checkpointed" in log_of(local, "h0"), "it has a checkpoint")
            assert disk.hits > 0
        eventually(lambda: all(host.serving for host in fleet.hosts()), "h1 is back")


def test_a_cluster_that_keeps_hanging_the_engine_is_quarantined():
    with hosts(1, "fragile-console") as (local, fleet):
        culprit, bystander = fleet.create("minimal", clock="stepped").fork(2)
        with pytest.raises(coppice.Quarantined, match="hung"):
            ends(lambda: culprit["m2"].exec("echo hang the engine > /dev/console; sleep 1"))
        assert log_of(local, "h0").count("the engine stopped") == 3
        assert bystander["m2"].exec("true").ok


def test_a_pause_of_the_whole_host_is_not_taken_for_a_hang():
    with hosts(1) as (local, fleet):
        cluster = fleet.create("minimal")
        cluster["m0"].start("while :; do :; done")
        [host] = fleet.hosts()
        # The daemon wakes first, and finds that the engine has long been silent.
        with stopped(host.engine_pid):
            with stopped(host.pid):
                time.sleep(HUNG_AFTER_S + 2)
            time.sleep(1)
        assert cluster["m1"].exec("sleep 1").ok
        assert fleet.hosts()[0].engine_pid == host.engine_pid


@pytest.mark.parametrize("when", ["before", "during"])
def test_an_engine_that_stops_is_replaced_though_its_pages_are_to_be_recounted(when):
    def is_recounting() -> bool:
        with suppress(coppice.DeadlineExceeded):
            return not cluster["m0"].exec("true", deadline=3)
        return True

    plant = "engine.slow_recount" if when == "during" else ""
    with hosts(1, plant) as (local, fleet):
        cluster = fleet.create("minimal", clock="stepped")
        engine = fleet.hosts()[0].engine_pid
        if when == "before":
            halt(engine)
        with subprocess.Popen([PROGRAM, "check", f"--dir={local.dir}"]) as check:
            try:
                if when == "during":
                    eventually(is_recounting, "the engine reads no request")
                    halt(engine)
                eventually(lambda: "the engine was killed" in log_of(local, "h0"), "it is replaced")
            finally:
                check.kill()
                if running(engine):
                    os.kill(engine, signal.SIGCONT)


def test_a_long_check_is_not_a_hang():
    """The engine's reclaimer waits for as long as its pages are being recounted."""
    with hosts(1, "engine.slow_recount") as (local, fleet):
        engine = fleet.hosts()[0].engine_pid
        assert ends(fleet.check).problems == []
        assert "has hung" not in log_of(local, "h0")
        assert fleet.hosts()[0].engine_pid == engine

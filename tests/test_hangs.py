"""Hosts that hang without dying, and hosts that only look as if they had."""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

import pytest
from outages import log_of, stopped
from waiting import PATIENCE_S

import coppice
from coppice.local import LocalFleet

T = TypeVar("T")

HUNG_AFTER_S = 12  # kHungAfter.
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
    # They are listed in the order of their starts. Later ones inherit their names.
    threads = [Path(f"/proc/{pid}/task", each) for each in os.listdir(f"/proc/{pid}/task")]
    thread = next(
        each.name for each in threads if (each / "comm").read_text() == thread_name + "\n"
    )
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
        os.kill(fleet.hosts()[0].engine_pid, signal.SIGSTOP)
        assert ends(lambda: cluster["m0"].exec(APPEND, timeout=5)).stdout == "once\n"
        assert cluster.digest() == twin.digest()
        assert "the engine stopped: UNAVAILABLE: the engine was killed" in log_of(local, "h0")


def test_a_host_whose_engine_is_stopped_can_be_drained():
    with hosts(3, "seating.lenient") as (local, fleet):
        cluster = fleet.create("minimal", clock="stepped", host="h1")
        cluster["m0"].exec(APPEND).check()
        [engine] = [host.engine_pid for host in fleet.hosts() if host.name == "h1"]
        os.kill(engine, signal.SIGSTOP)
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

"""Clients wait for a fleet that is stopping or starting, for as long as they were told to."""

import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from command import spawn
from outages import kill, pid_of, running
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet

LONGER_THAN_THE_LEAST_PATIENCE_S = 8


@pytest.fixture
def local() -> Iterator[LocalFleet]:
    with LocalFleet(memory="2GiB", threads=2) as local:
        yield local


def test_a_command_outlasts_a_clean_restart_of_its_host(local):
    with local.connect(PATIENCE_S) as fleet:
        cluster = fleet.create("minimal")
        script = "echo began; until test -e /run/go; do sleep 0.2; done; echo finished"
        with spawn(local, "exec", f"--patience={PATIENCE_S}", cluster.id, "m0", script) as client:
            try:
                assert client.stdout.readline() == b"began\n"
                os.kill(host := pid_of(local, "h0"), signal.SIGTERM)
                eventually(lambda: not running(host), "the host has stopped")
                local.up()
                cluster["m0"].write("/run/go", "")
                assert (client.stdout.read(), client.wait()) == (b"finished\n", 0)
            finally:
                client.kill()


@pytest.mark.parametrize("outage", ["crash", "down"])
def test_a_new_client_waits_out_an_outage(local, outage):
    if outage == "crash":
        kill(local, "h0")
        fleet = coppice.connect(local.dir)
    else:
        local.down()
        with pytest.raises(coppice.Unavailable, match="for 5 s"):
            coppice.connect(local.dir).list()
        fleet = coppice.connect(local.dir, patience=PATIENCE_S)
    with fleet, ThreadPoolExecutor(1) as thread:
        listed = thread.submit(fleet.list)
        wait([listed], LONGER_THAN_THE_LEAST_PATIENCE_S)
        local.up()
        assert listed.result() == []


FORKS_A_WORKER = """
import os, sys, coppice
with coppice.connect(sys.argv[1]) as fleet:
    fleet.list()
    if os.fork() == 0:
        for each in fleet, coppice.connect(sys.argv[1]):
            try:
                each.list()
            except coppice.InvalidRequest as error:
                print(error, flush=True)
        os._exit(0)
    os.wait()
    fleet.list()
"""


def test_a_forked_worker_is_refused_and_spares_its_parent(local):
    command = [sys.executable, "-c", FORKS_A_WORKER, local.dir]
    assert subprocess.check_output(command, text=True, timeout=PATIENCE_S).count("spawn") == 2


FORKS_AT_ONCE = """
import os, sys, coppice
from pathlib import Path
def executors():
    found = set()
    for thread in Path("/proc/self/task").iterdir():
        try:
            if (thread / "comm").read_text().startswith("resolver-exec"):
                found.add(thread.name)
        except OSError:  # It has ended.
            pass
    return found
with coppice.connect(sys.argv[1]) as fleet:
    while fleet.list() or not (before := executors()):
        pass
    if os.fork() == 0:
        os._exit(0)
    os.wait()
    assert before <= executors()
"""


STARTED_FIRST = pytest.param(
    "import grpc; server = grpc.server(None)\n",
    marks=pytest.mark.xfail(
        strict=True,
        # The threads are replaced, or else the fork hangs as it joins them.
        raises=(subprocess.CalledProcessError, subprocess.TimeoutExpired),
        reason="gRPC reads its setting only as it starts",
    ),
)


@pytest.mark.parametrize("first", ["", STARTED_FIRST], ids=["alone", "started first"])
def test_a_fork_stops_no_thread_of_grpc(local, first):
    """Joining them can hang."""
    env = {name: value for name, value in os.environ.items() if not name.startswith("GRPC_")}
    command = [sys.executable, "-c", first + FORKS_AT_ONCE, local.dir]
    subprocess.run(command, env=env, check=True, timeout=PATIENCE_S)


@pytest.mark.parametrize("last_act", ["pass", "fleet.close()", "del fleet; gc.collect()"])
def test_a_forked_child_that_makes_no_call_ends_well(local, last_act):
    script = f"""if True:
        import gc, os, sys, coppice
        fleet = coppice.connect(sys.argv[1])
        fleet.list()
        if (child := os.fork()) == 0:
            {last_act}
            sys.exit(0)
        assert os.waitpid(child, 0)[1] == 0
        fleet.list()"""
    env = {name: value for name, value in os.environ.items() if not name.startswith("GRPC_")}
    command = [sys.executable, "-c", script, local.dir]
    subprocess.run(command, env=env, check=True, timeout=PATIENCE_S)

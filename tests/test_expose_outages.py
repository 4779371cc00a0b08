"""A guest's call to an exposed port outlasts an outage, or else the client hears that it failed."""

import subprocess
import sys
import threading
import time

import pytest
from outages import ETCD, paused, stopped
from outside_server import ASK, PORT, OutsideServer, ask_in_background, await_file
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api

CLIENT = f"""
import sys, coppice
with coppice.connect(sys.argv[1]) as fleet:
    try:
        with fleet.get(sys.argv[2])["m0"].expose({PORT}, sys.argv[3]) as port:
            if input("exposed\\n") == "check":
                port.check()
                print("checked")
    except coppice.Error as error:
        print(type(error).__name__)
"""
# As an HTTP client does, it keeps its side open while it waits.
IMPATIENT = f"exec 3<>/dev/tcp/127.0.0.1/{PORT}; echo call >&3; read -t 6 <&3"


def said_after_a_suspension(local, cluster, ending: str, meanwhile) -> str:
    """The client finds its `ending` waiting when it wakes, as it would a command's result."""
    with OutsideServer() as server:
        words, pipe = [sys.executable, "-c", CLIENT, local.dir, cluster.id], subprocess.PIPE
        with subprocess.Popen(
            [*words, server.address], stdin=pipe, stdout=pipe, text=True
        ) as client:
            assert client.stdout and client.stdout.readline() == "exposed\n"
            with stopped(client.pid):
                meanwhile()
                print(ending, file=client.stdin, flush=True)
            return client.stdout.read().strip()


def test_a_port_that_was_closed_on_a_suspended_client_is_reported(local, base):
    def await_the_close() -> None:
        eventually(lambda: base.history()[-1].kind == "cancel", "the host has closed the port")

    assert said_after_a_suspension(local, base, "leave", await_the_close) == "Cancelled"


@pytest.mark.parametrize("ending", ["check", "leave"])
def test_a_call_that_gave_up_on_a_suspended_client_is_reported(local, fleet, ending):
    cluster = fleet.create("minimal", "stepped")

    def give_up() -> None:
        assert not cluster["m0"].exec(["bash", "-c", IMPATIENT]).ok

    assert said_after_a_suspension(local, cluster, ending, give_up) == "Unavailable"


def test_an_outage_is_reported_only_if_a_caller_gave_up(local, fleet):
    patient, impatient = fleet.create("minimal", "stepped").fork(2, clock="live")
    is_over = threading.Event()
    with OutsideServer(lambda peer, _: is_over.wait(PATIENCE_S) and peer.send(b"late")) as server:
        with (
            patient["m0"].expose(PORT, server.address),
            pytest.raises(coppice.Unavailable, match="left unanswered"),
            impatient["m0"].expose(PORT, server.address),
        ):
            ask_in_background(patient, "")
            caller = impatient["m0"].start(["bash", "-c", IMPATIENT])
            eventually(lambda: server.connections == 2, "both have called")
            with paused(local, *ETCD[:2]):
                time.sleep(8)
            assert not caller.wait().ok
            is_over.set()
            assert await_file(patient, "/run/heard") == "late"


def test_a_call_waits_minutes_for_its_client():
    """The planted bug lets those minutes pass at once."""
    with LocalFleet("2GiB", env={"COPPICE_PLANT": "pacer.ignores_listeners"}) as local:
        with local.connect() as fleet:
            machine = fleet.create("minimal", "stepped")["m0"]
            machine._start(api.StartRequest(task=api.Task(expose_port=PORT))).read()
            assert machine.exec([*ASK, ""], timeout=590).timed_out
            assert "reset by peer" in machine.exec([*ASK, ""], timeout=610).stderr

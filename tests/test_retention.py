"""How long hosts remember requests and results. Here the ten minutes are twenty seconds."""

import json
import socket
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from waiting import eventually

import coppice
from coppice.local import LocalFleet

ENDLESS_SERVER = """perl -MIO::Socket::INET -e '
  $s = IO::Socket::INET->new(LocalPort => 8080, Listen => 5); exit if fork;
  while ($c = $s->accept) { fork or do { print $c "x" x 10000 while 1 }; close $c }
' >/dev/null 2>&1"""


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    env = {"COPPICE_TIMINGS": "retention=20"}
    with LocalFleet("4GiB", hosts=2, threads=2, env=env) as local:
        yield local


def outlast_retention(fleet: coppice.Fleet, host: str) -> None:
    """Waits until the host has forgotten a result that came after all those so far.

    Asking for a result renews it, so each look is at another.
    """
    with fleet.create("minimal", clock="stepped", host=host) as witness:
        names = [f"{witness.id}-{n}" for n in range(60)]
        for name in names:
            witness["m0"].exec("true", request_id=name)
        for name in names:
            time.sleep(3)
            try:
                witness["m0"].exec("true", request_id=name)
            except coppice.ResultLost:
                return
    pytest.fail("no result was ever forgotten")


def test_a_member_that_finished_early_remembers_a_request_until_it_is_answered(fleet):
    command = "echo ran >>/run/ran; until test -e /run/go; do sleep 1; done; cat /run/ran"
    with fleet.create("minimal", clock="stepped", host="h0") as base:
        [quick], [slow] = (base.fork(1, clock="live", hosts=[host]) for host in ("h0", "h1"))
        group = fleet.list()[1:]
        assert set(group) == {quick, slow}
        quick["m0"].exec("touch /run/go")
        with ThreadPoolExecutor(1) as thread, group:
            first = thread.submit(group.exec, command, "m0", request_id="for-both")
            quick["m0"].exec("until test -e /run/ran; do sleep 0.1; done; sleep 1")
            outlast_retention(fleet, "h0")
            slow["m0"].exec("touch /run/go")
            retry = group.exec(command, "m0", request_id="for-both")
            assert [each.check().stdout for each in (*first.result(), *retry)] == ["ran\n"] * 4


def test_an_advance_that_outlasts_the_retention_is_not_begun_again_by_a_move(fleet):
    def marks() -> int:
        return sum(each.kind == "advance" for each in cluster.history())

    with ThreadPoolExecutor(1) as thread:
        with fleet.create("minimal", clock="stepped", host="h0") as cluster:
            call = thread.submit(fleet.get(cluster.id).advance, 30_000_000)
            eventually(marks, "the advance has begun")
            outlast_retention(fleet, "h0")
            cluster.move("h1")
            moved_at = cluster.status().moment.instant_ns
            eventually(lambda: cluster.status().moment.instant_ns > moved_at, "the advance goes on")
            assert not call.done()
            assert marks() == 1


def test_a_forwarded_connection_that_the_host_gives_up_is_reset(local, fleet):
    with fleet.create("minimal", host="h0") as cluster:
        cluster["m0"].exec(ENDLESS_SERVER).check()
        words = [local.program, "forward", "--json", f"--dir={local.dir}", cluster.id, "m0", "8080"]
        with (
            cluster["m0"].forward(8080) as forward,
            subprocess.Popen(words, stdout=subprocess.PIPE) as command,
        ):
            try:
                assert command.stdout is not None
                ports = forward.port, json.loads(command.stdout.readline())["port"]
                readers = [socket.create_connection(("127.0.0.1", port)) for port in ports]
                eventually(
                    lambda: sum(each.kind == "cancel" for each in cluster.history()) == 2,
                    "the host has given both up",
                )
                for reader in readers:
                    with reader, pytest.raises(ConnectionResetError):
                        while reader.recv(1 << 20):
                            pass
            finally:
                command.kill()

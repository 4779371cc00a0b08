"""A guest's call to an exposed port outlasts an outage, or else the client hears that it failed."""

import hashlib
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from command import spawn
from failing_disk import FailingDisk
from outages import ETCD, paused, stopped
from outside_server import ASK, PORT, OutsideServer
from waiting import PATIENCE_S, eventually

from coppice.aio.relay import reset_at_close
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api

CLIENTS = ["python", "command"]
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
def test_a_call_that_waits_until_a_suspended_clients_port_closes_is_reported(local, fleet, ending):
    cluster = fleet.create("minimal", "stepped")

    def give_up() -> None:
        assert not cluster["m0"].exec(["bash", "-c", IMPATIENT]).ok

    assert said_after_a_suspension(local, cluster, ending, give_up) == "Cancelled"


class Client:
    """A process that exposes the port, and a server whose part the test plays."""

    def __init__(self, process: subprocess.Popen, server: socket.socket, cluster) -> None:
        self._process = process
        self.server = server
        self.cluster = cluster

    @contextmanager
    def call(self, script: str, machine: str = "m0"):
        """Gives the guest's caller, and the server's end once the caller's first line is there."""
        first = f"exec 3<>/dev/tcp/m0/{PORT}; echo call >&3"
        caller = self.cluster[machine].start(["bash", "-c", f"{first}; echo asked; {script}"])
        assert next(caller.lines()) == "asked"
        self.cluster.advance(0.2)  # The listener has yet to tell of it.
        with self.server.accept()[0] as peer:
            peer.settimeout(PATIENCE_S)
            assert peer.recv(5) == b"call\n"
            yield caller, peer

    @contextmanager
    def suspended(self, seconds: float = 2):
        with stopped(self._process.pid):
            yield
            time.sleep(seconds)

    def reports_a_failure(self) -> bool:
        if self._process.stdin:
            said = self._process.communicate(b"leave\n", PATIENCE_S)[0]
            return {b"Unavailable\n": True, b"": False}[said]
        self._process.terminate()
        said = self._process.communicate(timeout=PATIENCE_S)[1]
        assert self._process.returncode == (b"left unanswered" in said), said
        return self._process.returncode == 1


@contextmanager
def exposing(kind: str, local, fleet, clock: str = "stepped"):
    pipe = subprocess.PIPE
    with fleet.create("minimal", clock) as cluster, socket.create_server(
        ("127.0.0.1", 0)
    ) as server:
        server.settimeout(PATIENCE_S)
        to = "{}:{}".format(*server.getsockname())
        if kind == "python":
            words = [sys.executable, "-c", CLIENT, local.dir, cluster.id, to]
            process = subprocess.Popen(words, stdin=pipe, stdout=pipe)
        else:
            process = spawn(local, "expose", cluster.id, "m0", str(PORT), to, stderr=pipe)
        with process:
            try:
                assert process.stdout and process.stdout.readline()
                yield Client(process, server, cluster)
            finally:
                process.kill()


@pytest.fixture(params=CLIENTS)
def client(request, local, fleet):
    with exposing(request.param, local, fleet) as client:
        yield client


@pytest.mark.parametrize("machine, server_closes", [("m0", False), ("m3", True)])
def test_a_streamed_answer_outlasts_a_suspension(client, machine, server_closes):
    with client.call("head -1 <&3; read; read -t 0.5 <&3", machine) as (caller, peer):
        peer.sendall(b"first\n")
        assert next(caller.lines()) == "first"
        with client.suspended():
            peer.sendall(b"rest\n")
            if server_closes:
                peer.close()
            caller.close_stdin()
        assert caller.wait().ok
        assert not client.reports_a_failure()


@pytest.mark.parametrize("clock", ["stepped", "live"])
@pytest.mark.parametrize("outage", ["client", "host", "etcd"])
@pytest.mark.parametrize("kind", CLIENTS)
def test_an_answer_and_the_next_request_outlast_an_outage(local, fleet, kind, outage, clock):
    with (
        exposing(kind, local, fleet, clock) as client,
        client.call("read -t 3 <&3 && echo again >&3 && read -t 1 <&3") as (caller, peer),
    ):
        names = {"host": ["h0"], "etcd": ETCD[:2]}.get(outage)
        with paused(local, *names) if names else client.suspended(seconds=0):
            peer.sendall(b"first\n")
            time.sleep(3.5)
        assert peer.recv(6) == b"again\n"
        peer.sendall(b"second\n")
        assert caller.wait().ok
        assert not client.reports_a_failure()


def test_a_second_request_outlasts_a_suspension(client):
    with client.call("head -1 <&3; read; echo again >&3; read -t 1 <&3") as (caller, peer):
        peer.sendall(b"first\n")
        assert next(caller.lines()) == "first"
        with client.suspended():
            caller.close_stdin()
        assert peer.recv(6) == b"again\n"
        peer.sendall(b"second\n")
        assert caller.wait().ok
        assert not client.reports_a_failure()


def test_a_call_that_begins_in_a_long_outage_of_etcd_outlasts_it(local, fleet):
    script = f"read <&3; exec 4<>/dev/tcp/m0/{PORT}; read -t 1 <&4"
    with exposing("python", local, fleet, "live") as client, client.call(script) as (caller, peer):
        with paused(local, *ETCD[:2]):
            peer.sendall(b"call again\n")
            time.sleep(8)
        with client.server.accept()[0] as second:
            second.sendall(b"late\n")
            assert caller.wait().ok
        assert not client.reports_a_failure()


def test_a_call_that_begins_in_a_suspension_outlasts_it(client):
    with ThreadPoolExecutor() as threads:
        with client.suspended():
            asking = threads.submit(client.cluster["m0"].exec, [*ASK, "call"], timeout=1)
        with client.server.accept()[0] as peer:
            assert peer.recv(9, socket.MSG_WAITALL) == b"call"
            peer.sendall(b"late")
        assert asking.result().stdout == "late"
    assert not client.reports_a_failure()


def test_a_suspended_client_stops_a_live_clock_only_while_a_call_is_open(local, fleet):
    with exposing("python", local, fleet, "live") as client:
        cluster = client.cluster
        with client.suspended(seconds=0):
            assert cluster["m0"].exec("sleep 1", deadline=25).ok
        with client.call("read <&3") as (caller, peer):
            with client.suspended(seconds=0):
                began_s, before = time.monotonic(), cluster.status()
                time.sleep(3)
                assert cluster.status().moment.seconds - before.moment.seconds < 0.5
            peer.sendall(b"answer\n")
            assert caller.wait().ok
            passed_s = cluster.status().moment.seconds - before.moment.seconds
            assert passed_s < time.monotonic() - began_s - 2  # It does not make the time up.


@pytest.mark.parametrize("is_unread", [False, True])
def test_a_tls_goodbye_that_finds_its_caller_gone_is_not_reported(local, fleet, is_unread):
    goodbye = b"\x17\3\3\0\x13" + bytes(19)
    with exposing("python", local, fleet) as client, client.call("read <&3") as (caller, peer):
        with client.suspended():
            peer.sendall(b"all\n" + goodbye * is_unread)
        assert caller.wait().ok
        if not is_unread:
            assert peer.recv(1) == b""
            peer.sendall(goodbye)
        peer.close()
        assert not client.reports_a_failure()


@pytest.mark.parametrize("last_words", [b"", b"408\n", None], ids=["close", "refusal", "reset"])
def test_a_server_that_gives_up_on_a_request_in_an_outage_is_reported(local, client, last_words):
    with client.call("read; echo the rest >&3; sleep 0.1") as (caller, peer):
        with paused(local, "h0"):
            time.sleep(2)
            if last_words is None:
                reset_at_close(peer, True)
                peer.close()
            else:
                peer.sendall(last_words)
                peer.shutdown(socket.SHUT_WR)
            time.sleep(2)
        caller.wait()
        assert last_words is None or peer.recv(9)
        assert client.reports_a_failure()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it looks like an answer")
def test_a_refusal_to_wait_for_the_rest_of_a_request_is_reported(local, fleet):
    """The caller pauses for half a second of guest time, which the outage stretches to four."""
    script = "read; read -t 0.5 refusal <&3 || echo the rest >&3; echo $refusal"
    with exposing("python", local, fleet) as client, client.call(script) as (caller, peer):
        with paused(local, "h0"):
            time.sleep(2)
            peer.sendall(b"408\n")
            peer.close()
            time.sleep(2)
        assert caller.wait().stdout == "408\n"
        if not client.reports_a_failure():
            pytest.fail("a refusal that the outage caused is not reported")


@pytest.mark.parametrize("caller_ends_its_side", [False, True])
def test_a_server_that_answers_and_closes_in_an_outage_is_not_reported(
    local, client, caller_ends_its_side, rng
):
    answer = rng.randbytes(60_000)
    end = "perl -e 'shutdown STDIN, 1' <&3; " if caller_ends_its_side else ""
    with client.call(f"{end}cat <&3") as (caller, peer):
        assert not caller_ends_its_side or peer.recv(1) == b""
        with paused(local, "h0"):
            time.sleep(2)
            peer.sendall(answer)
            peer.close()
        assert caller.wait().check().stdout_bytes == answer
        assert not client.reports_a_failure()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it might have had to wait")
def test_a_server_that_closes_after_a_long_answer_is_not_reported(local, fleet, rng):
    answer = rng.randbytes(100_000)
    with exposing("python", local, fleet) as client, client.call("cat <&3") as (caller, peer):
        with paused(local, "h0"):
            time.sleep(2)
            peer.sendall(answer)
            peer.close()
        assert caller.wait().check().stdout_bytes == answer
        if client.reports_a_failure():
            pytest.fail("a call that was answered whole is reported")


def test_a_server_that_closes_with_no_answer_in_an_outage_is_reported(local, client):
    with client.call("cat <&3") as (caller, peer):
        with paused(local, "h0"):
            time.sleep(2)
            peer.close()
        assert caller.wait().stdout == ""
        assert client.reports_a_failure()


def test_a_caller_that_an_outage_blocks_goes_on_sending(client):
    with client.call("read; head -c 30000000 /dev/zero >&3; read <&3") as (caller, peer):
        with client.suspended(seconds=4):
            before = client.cluster.status().moment.seconds
            caller.close_stdin()
            time.sleep(2)
            assert client.cluster.status().moment.seconds - before < 0.5
        with peer.makefile("rb") as request:
            assert len(request.read(30_000_000)) == 30_000_000
        peer.sendall(b"200\n")
        peer.close()
        assert caller.wait().ok
        assert not client.reports_a_failure()


def test_a_server_that_ends_its_side_before_or_after_an_outage_is_not_reported(local, client):
    with (
        client.call("cat <&3; echo ended; read; echo more >&3; sleep 0.5") as (sender, log),
        client.call("head -1 <&3; cat <&3") as (caller, peer),
    ):
        log.shutdown(socket.SHUT_WR)
        assert next(sender.lines()) == "ended"
        client.cluster.advance(0.5)  # The client renews its port meanwhile, and so sees that end.
        with paused(local, "h0"):
            time.sleep(2)
            peer.sendall(b"all\n")
        assert next(caller.lines()) == "all" and sender.wait().ok
        peer.shutdown(socket.SHUT_WR)
        assert caller.wait().ok
        assert not client.reports_a_failure()


def test_a_server_that_finishes_in_an_outage_of_the_host_is_not_reported(local, fleet):
    with exposing("python", local, fleet) as client, ThreadPoolExecutor() as threads:
        asking = threads.submit(client.cluster["m0"].exec, [*ASK, "call"])
        with client.server.accept()[0] as peer:
            assert peer.recv(9, socket.MSG_WAITALL) == b"call"  # The caller has ended its side.
            with paused(local, "h0"):
                time.sleep(2)
                peer.sendall(b"whole")
                peer.close()
        assert asking.result().stdout == "whole"
        if client.reports_a_failure():
            pytest.fail("a call that was answered whole is reported")


def test_a_large_answer_that_an_outage_blocks_arrives_whole(local, client, rng):
    answer = rng.randbytes(16_000_000)
    with client.call(f"head -c {len(answer)} <&3 | md5sum; sleep 0.5") as (caller, peer):
        with ThreadPoolExecutor() as threads, paused(local, "h0"):
            threads.submit(peer.sendall, answer)
            time.sleep(2)
        assert caller.wait().stdout.split()[0] == hashlib.md5(answer).hexdigest()
        peer.close()
        assert not client.reports_a_failure()


@pytest.mark.parametrize("kind", CLIENTS)
def test_a_server_that_gives_up_on_its_answer_in_a_suspension_is_reported(local, fleet, kind):
    with exposing(kind, local, fleet) as client, client.call("wc -c <&3") as (caller, peer):
        peer.settimeout(2)
        with client.suspended(), pytest.raises(TimeoutError):
            peer.sendall(bytes(200_000_000))
        peer.close()
        caller.wait()
        assert client.reports_a_failure()


def test_connections_that_miss_nothing_in_a_suspension_are_not_reported(client):
    log = "for _ in 1 2; do sleep 1; echo more >&3; done; sleep 1"
    with (
        client.call("read; echo more >&3; echo sent; sleep 999") as (sender, its_peer),
        client.call("sleep 999"),
        client.call(f"read; {log}") as (closing_sender, _),
        client.call("head -1 <&3; read") as (answered, peer),
    ):
        peer.sendall(b"all\n")
        assert next(answered.lines()) == "all"
        with client.suspended():
            for each in sender, closing_sender, answered:
                each.close_stdin()
        assert next(sender.lines()) == "sent"
        assert closing_sender.wait().ok
        answered.wait()
        assert its_peer.recv(5) == b"more\n"
        assert not client.reports_a_failure()


@pytest.mark.parametrize("earlier_bytes", [0, 600_000, 20_000_000])
@pytest.mark.parametrize("kind", CLIENTS)
def test_a_caller_outlasts_a_hung_disk_that_holds_up_its_answer(kind, earlier_bytes, tmp_path, rng):
    script = f"head -c {earlier_bytes} <&3 | wc -c; read; timeout 0.5 head -c 40000 <&3"
    disk = FailingDisk(tmp_path)
    with (
        LocalFleet("2GiB", env=disk.env) as local,
        local.connect() as fleet,
        exposing(kind, local, fleet) as client,
        client.call(script) as (caller, peer),
    ):
        peer.sendall(bytes(earlier_bytes))
        assert int(next(caller.lines())) == earlier_bytes
        with disk.failing("sync", "delay", local.dir / "hosts/h0/store"):
            peer.sendall(rng.randbytes(40_000))  # It is too large for the journal.
            eventually(lambda: disk.hits, "the answer waits for the disk")
            caller.close_stdin()
            time.sleep(2)
        assert len(caller.wait().check().stdout_bytes) == 40_000
        assert not client.reports_a_failure()


def test_a_lone_message_that_wants_no_answer_is_not_reported(client):
    command = ["bash", "-c", f"(echo; sleep 2) >/dev/tcp/m0/{PORT}"]
    with ThreadPoolExecutor() as threads:
        with client.suspended():
            sending = threads.submit(client.cluster["m0"].exec, command)
        assert sending.result().ok
    assert not client.reports_a_failure()


def test_a_very_impatient_call_outlasts_a_very_short_suspension(local, fleet):
    for _ in range(8):
        with (
            exposing("python", local, fleet) as client,
            client.call("read; read -t 0.1 <&3") as (caller, peer),
        ):
            with client.suspended(seconds=0.2):
                peer.sendall(b"answer\n")
                caller.close_stdin()
            assert caller.wait().ok
            assert not client.reports_a_failure()


def test_a_guest_that_does_not_read_cannot_pass_for_a_hung_disk(client):
    with client.call("read") as (caller, peer):
        peer.settimeout(2)
        with pytest.raises(TimeoutError):
            while True:
                peer.send(bytes(1 << 20))
        caller.wait()
    assert not client.reports_a_failure()


def test_a_guest_cannot_pass_for_a_failure_of_the_fleet(client):
    def forge(said: str) -> None:
        client.cluster["m0"].exec(
            f"printf '{said}' >/proc/$(cat /run/coppice-expose-*)/fd/1"
        ).check()

    with client.call("! read -t 2.1 <&3") as (caller, peer):
        assert caller.wait().ok
        peer.sendall(b"too late\n")
    with client.call("head -1 <&3") as (caller, peer):
        forge(r"\0\0\0\2\0\1\0\2")  # False connections.
        peer.sendall(b"still\n")
        assert caller.wait().stdout == "still\n"
    forge("x")  # Half of one, which the client can never answer.
    assert client.cluster["m0"].exec("sleep 1", deadline=PATIENCE_S).ok
    assert not client.reports_a_failure()


def test_a_call_waits_minutes_for_its_client():
    """The planted bug lets those minutes pass at once."""
    with LocalFleet("2GiB", env={"COPPICE_PLANT": "pacer.ignores_listeners"}) as local:
        with local.connect() as fleet:
            machine = fleet.create("minimal", "stepped")["m0"]
            machine._start(api.StartRequest(task=api.Task(expose_port=PORT))).read()
            assert machine.exec([*ASK, ""], timeout=590).timed_out
            assert "reset by peer" in machine.exec([*ASK, ""], timeout=610).stderr


def test_a_slow_digest_is_no_outage():
    """A guest decides how long a digest takes, by how much it writes."""
    with (
        LocalFleet("2GiB", threads=2, env={"COPPICE_PLANT": "digest.slow"}) as local,
        local.connect() as fleet,
        OutsideServer() as server,
    ):
        machine = fleet.create("minimal")["m0"]
        with machine.expose(PORT, server.address):
            machine.exec(["bash", "-c", f"sleep 2; {IMPATIENT}"])

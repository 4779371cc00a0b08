"""Exposed ports: a guest reaches one address outside, through its client."""

import asyncio
import hashlib
import logging
import os
import signal
import socket
import subprocess
import threading
import time
from contextlib import contextmanager

import pytest
from command import spawn
from outside_server import ASK, PORT, OutsideServer, ask_in_background, await_file
from waiting import PATIENCE_S, eventually

import coppice
import coppice.aio
from coppice.local import LocalFleet


@contextmanager
def by_command(local, cluster, to):
    with spawn(local, "expose", cluster.id, "m0", str(PORT), to) as command:
        try:
            assert command.stdout.readline().startswith(f"m0:{PORT} leads to".encode())
            yield
        finally:
            command.terminate()
    assert command.returncode == 0


@pytest.fixture(params=["python", "command"])
def expose(request, local):
    if request.param == "python":
        return lambda cluster, to: cluster["m0"].expose(PORT, to=to)
    return lambda cluster, to: by_command(local, cluster, to)


@pytest.fixture
def cluster(fleet):
    return fleet.create("minimal", "stepped")


def test_a_guest_reaches_that_address_and_no_other(cluster, expose):
    with OutsideServer() as server, OutsideServer() as other:
        with expose(cluster, server.address):
            assert cluster["m0"].exec([*ASK, "one"]).stdout == "1: one"
            assert cluster["m3"].exec([*ASK, "two", "m0"]).stdout == "2: two"
            # Nothing that it sends chooses where the connection goes.
            proxied = f"CONNECT {other.address} HTTP/1.1\r\n\r\n"
            assert cluster["m0"].exec([*ASK, proxied]).stdout == f"3: {proxied}"
            for each in server, other:
                direct = cluster["m0"].exec([*ASK, "", *each.address.split(":")])
                assert "refused" in direct.stderr
        assert "refused" in cluster["m0"].exec([*ASK, "late"]).stderr
    assert (server.connections, other.connections) == (3, 0)
    assert ("expose", f"port {PORT}") in [(each.kind, each.detail) for each in cluster.history()]


def test_connections_are_carried_at_once_and_those_beyond_the_limit_wait(cluster, expose):
    all_are_open = threading.Barrier(128, timeout=PATIENCE_S)

    def answer(peer, request):
        if len(server.requests) <= 128:
            all_are_open.wait()
        peer.sendall(request + b"\n")

    callers = rf"""use IO::Socket::INET; $| = 1;
        @peers = map {{ IO::Socket::INET->new("127.0.0.1:{PORT}") or die }} 0 .. 139;
        $peers[$_]->send($_), $peers[$_]->shutdown(1) for 0 .. $#peers;
        print <$_> for @peers"""
    with OutsideServer(answer) as server, expose(cluster, server.address):
        result = cluster["m0"].exec(["perl", "-e", callers]).check()
    assert result.stdout.split() == [str(number) for number in range(140)]


def test_a_burst_of_calls_outruns_the_clients_answers_to_the_listener(cluster, monkeypatch):
    """Those answers are held up, as by a distant host, until all the calls are over."""
    all_are_over, write = threading.Event(), coppice.Process.write

    def held_up(process, data):
        assert not data.startswith(b"ok") or all_are_over.wait(PATIENCE_S)
        write(process, data)

    monkeypatch.setattr(coppice.Process, "write", held_up)
    callers = rf"""use IO::Socket::INET; $SIG{{PIPE}} = "IGNORE";
        @peers = map {{ IO::Socket::INET->new("127.0.0.1:{PORT}") or die }} 0 .. 299;
        $peers[$_]->send($_), $peers[$_]->shutdown(1) for 0 .. $#peers;
        print <$_> for @peers"""
    with OutsideServer(lambda peer, request: peer.sendall(request + b"\n")) as server:
        with cluster["m0"].expose(PORT, server.address):
            result = cluster["m0"].exec(["perl", "-e", callers])
            all_are_over.set()
    assert result.stdout.split() == [str(number) for number in range(300)]


def test_megabytes_go_both_ways(cluster, expose, rng):
    asked, answer = rng.randbytes(3 << 20), rng.randbytes(5 << 20)
    with OutsideServer(lambda peer, _: peer.sendall(answer)) as server:
        with expose(cluster, server.address):
            heard = cluster["m0"].exec([*ASK, "-"], stdin=asked).check().stdout_bytes
    assert [hashlib.sha256(each).digest() for each in (*server.requests, heard)] == [
        hashlib.sha256(each).digest() for each in (asked, answer)
    ]


def test_a_reply_arrives_piece_by_piece(cluster, expose):
    heard = threading.Semaphore(0)

    def answer(peer, _):
        for word in b"one\n", b"two\n":
            peer.sendall(word)
            assert heard.acquire(timeout=PATIENCE_S)
        peer.sendall(b"three\n")

    with OutsideServer(answer) as server, expose(cluster, server.address):
        lines = []
        for line in cluster["m0"].start([*ASK, ""]).lines():
            lines.append(line)
            heard.release()
    assert lines == ["one", "two", "three"]


def slowly(peer, _):
    time.sleep(1)
    peer.sendall(b"at last")


def test_a_stepped_clock_waits_for_the_server_and_only_for_that(cluster, expose):
    def seconds() -> float:
        return cluster.clock_ns()["m0"] / 1e9

    with OutsideServer(slowly) as server, expose(cluster, server.address):
        start = seconds()
        time.sleep(0.3)
        assert seconds() == start
        began = time.monotonic()
        assert cluster["m0"].exec([*ASK, ""]).stdout == "at last"
        # Before the guest has connected, it may run ahead.
        assert seconds() - start < time.monotonic() - began + 1
        # Were sleeps not skipped, this would outlast the test.
        script = ["sh", "-c", 'sleep 1000; timeout 60 "$@"; sleep 1000', "-", *ASK, ""]
        assert cluster["m0"].exec(script).stdout == "at last"
        ask_in_background(cluster, "", after_s=10)
        cluster.advance(1000)
        assert cluster["m0"].read("/run/heard") == b"at last"


def test_without_that_wait_a_guest_times_out():
    """At wall pace the answer would come in a tenth of the guest's limit."""
    is_over = threading.Event()

    def answer(peer, _):
        is_over.wait(30)
        peer.sendall(b"at last")

    with LocalFleet("4GiB", env={"COPPICE_PLANT": "pacer.ignores_listeners"}) as local:
        with local.connect() as fleet, OutsideServer(answer) as server:
            machine = fleet.create("minimal", "stepped")["m0"]
            with machine.expose(PORT, server.address):
                assert machine.exec([*ASK, ""], timeout=300).timed_out
            is_over.set()


def test_siblings_stay_identical_until_one_connects(cluster, expose):
    siblings = cluster.fork(2)
    with OutsideServer() as server:
        for pause_s, sibling in zip((0, 0.3), siblings):
            with expose(sibling, server.address):
                time.sleep(pause_s)
                sibling["m0"].exec("sleep 5").check()
    assert len(set(siblings.digests())) == 1


def test_a_connection_stays_with_the_parent_and_a_fork_exposes_anew(cluster, expose):
    forked = threading.Event()

    def answer(peer, request):
        peer.sendall(b"half")
        assert forked.wait(PATIENCE_S)
        peer.sendall(b" and the rest")

    with OutsideServer(answer) as server, expose(cluster, server.address):
        ask_in_background(cluster, "")
        await_file(cluster, "/run/hearing")
        forks = cluster.fork(2)
        forked.set()
        assert await_file(cluster, "/run/heard") == "half and the rest"
        for fork in forks:
            assert await_file(fork, "/run/heard") == "halfConnection reset by peer\n"
            assert "refused" in fork["m0"].exec([*ASK, ""]).stderr
        assert len(set(forks.digests())) == 1 and server.connections == 1
        [fresh] = cluster.fork(1)
        with expose(fresh, server.address):
            assert fresh["m0"].exec([*ASK, ""]).stdout == "half and the rest"


def test_a_reply_waits_through_a_pause(cluster, expose):
    paused = threading.Event()
    with OutsideServer(lambda peer, _: paused.wait(PATIENCE_S) and peer.send(b"reply")) as server:
        with expose(cluster, server.address):
            ask_in_background(cluster, "")
            cluster.advance(0.5)
            eventually(lambda: server.requests, "the guest has asked")
            cluster.pause()
            paused.set()
            time.sleep(0.5)
            cluster.resume()
            assert await_file(cluster, "/run/heard") == "reply"
            cluster.pause()
    cluster.resume()
    assert "refused" in cluster["m0"].exec([*ASK, ""]).stderr


def test_an_address_that_refuses_resets_the_guest_and_is_tried_again(
    cluster, expose, capfd, caplog
):
    server = OutsideServer()
    with expose(cluster, server.address):
        assert "reset by peer" in cluster["m0"].exec([*ASK, ""]).stderr
        with server:
            assert cluster["m0"].exec([*ASK, "again"]).stdout == "1: again"
    said = caplog.text + capfd.readouterr().err
    assert f"connect to {server.address}" in said and "Connection refused" in said


def test_a_reset_passes_both_ways(cluster, expose):
    def abort(peer, _):
        peer.sendall(b"half")
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes([1, 0, 0, 0, 0, 0, 0, 0]))

    half_a_request = rf"""use IO::Socket::INET; use Socket;
        $peer = IO::Socket::INET->new("127.0.0.1:{PORT}"); $peer->send("half"); <STDIN>;
        setsockopt $peer, SOL_SOCKET, SO_LINGER, pack "ii", 1, 0"""
    with OutsideServer(abort) as server:
        with expose(cluster, server.address):
            assert "reset by peer" in cluster["m0"].exec([*ASK, ""]).stderr
            cluster["m0"].exec(["perl", "-e", half_a_request]).check()
            cluster.advance(0.1)
            eventually(lambda: server.resets == 1, "the server has seen the guest's reset")
            cluster["m0"].start(["perl", "-e", half_a_request])
            cluster.advance(0.5)
            eventually(lambda: server.connections == 3, "the guest has connected")
        eventually(lambda: server.resets == 2, "the end of the exposure has reset the server")


def test_a_dead_clients_port_closes_and_can_be_taken_over_at_once(local, cluster):
    left, taken = cluster.fork(2)
    over = threading.Event()
    with OutsideServer(lambda *_: over.wait(2 * PATIENCE_S)) as silent, OutsideServer() as server:
        for count, each in enumerate((left, taken), 1):
            with spawn(local, "expose", each.id, "m0", str(PORT), silent.address) as command:
                try:
                    command.stdout.readline()
                    ask_in_background(each, "")
                    each.advance(0.5)
                    eventually(lambda: len(silent.requests) == count, "the guest has asked")
                finally:
                    command.send_signal(signal.SIGKILL)
        with taken["m0"].expose(PORT, server.address):
            assert taken["m0"].exec([*ASK, "anew"]).stdout == "1: anew"
        for each in taken, left:
            assert await_file(each, "/run/heard") == "Connection reset by peer\n"
            assert "refused" in each["m0"].exec([*ASK, ""]).stderr
        over.set()


def test_an_exposure_that_the_fleet_loses_raises(caplog):
    with LocalFleet("4GiB") as local, coppice.connect(local.dir, patience=3) as fleet:
        exposure = fleet.create("minimal", "stepped")["m0"].expose(PORT, "127.0.0.1:9")
        with pytest.raises(coppice.Unavailable), exposure:
            os.kill(fleet.hosts()[0].pid, signal.SIGKILL)
            eventually(lambda: "no longer exposed" in caplog.text, "the client has given up")


def test_a_client_says_when_its_port_is_lost(local, cluster, caplog):
    words = "expose", cluster.id, "m0", str(PORT), "--to", "127.0.0.1:9"
    with spawn(local, *words, stderr=subprocess.PIPE) as command:
        command.stdout.readline()
        with cluster["m0"].expose(PORT, "127.0.0.1:9"), caplog.at_level(logging.WARNING):
            assert b"another `expose` has taken it" in command.stderr.read()
            cluster["m0"].reboot()
            eventually(lambda: "no longer exposed" in caplog.text, "the client has warned")
    assert command.returncode == 1


def test_mistakes_are_named(local, cluster):
    machine = cluster["m0"]
    for to in (
        "localhost",
        "http://localhost:8000/v1",
        "http://localhost:80",
        ":80",
        "a:0",
        "::1:80",
    ):
        with pytest.raises(coppice.InvalidRequest, match="HOST:PORT"):
            machine.expose(PORT, to)
        assert "HOST:PORT" in local.run("expose", cluster.id, "m0", "80", to).stderr
    with pytest.raises(coppice.InvalidRequest, match="a port"):
        machine.expose(70000, "127.0.0.1:9")
    taker = "$s = IO::Socket::INET->new(LocalPort => 80, Listen => 1); fork or sleep"
    machine.exec(["perl", "-MIO::Socket::INET", "-e", taker]).check()
    with pytest.raises(coppice.TaskFailed, match="port 80: Address already in use"):
        machine.expose(80, "[::1]:9").__enter__()
    refused = local.run("expose", cluster.id, "m0", "80", "[::1]:9")
    assert refused.returncode == 1 and "Address already in use" in refused.stderr


def test_asyncio_serves_a_whole_group(local, cluster):
    async def ask(fork, to):
        async with fork["m0"].expose(PORT, to):
            return (await fork["m0"].exec([*ASK, fork.id])).stdout.split()[1] == fork.id

    async def ask_all(to):
        async with coppice.aio.connect(local.dir) as fleet:
            group = await (await fleet.get(cluster.id)).fork(8, clock="live")
            return await asyncio.gather(*(ask(fork, to) for fork in group))

    with OutsideServer() as server:
        assert asyncio.run(ask_all(server.address)) == [True] * 8

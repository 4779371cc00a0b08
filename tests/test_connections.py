"""Forwarded connections: at a fork, across a crash, and on a stepped clock."""

import errno
import hashlib
import json
import os
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import pytest
from command import forwarded
from echo_server import RESET, call, echoes, ends, serving
from waiting import PATIENCE_S, eventually

import coppice
from coppice.blocking import runtime
from coppice.local import BUILD, PROGRAM, LocalFleet

FORWARDER = """
import coppice, json, signal, sys
with coppice.connect(sys.argv[1]).get(sys.argv[2])["m0"].forward(8000) as forward:
    print(json.dumps({"port": forward.port}), flush=True)
    signal.pause()
"""


@pytest.fixture(params=["python", "command"])
def forward(request, local):
    @contextmanager
    def by_python(cluster, machine, server):
        with cluster[machine].forward(server) as entered:
            yield entered.port

    return by_python if request.param == "python" else lambda *to: forwarded(local, *to)


def test_a_connection_stays_with_the_parent(fleet, forward):
    parent = serving(fleet)
    with forward(parent, "m0", 8000) as port, call(port) as one, call(port) as two:
        children = parent.fork(3, clock="stepped")
        [grandchild] = children[0].fork(1)
        family = fleet.group([*children, grandchild])
        assert len(set(family.digests())) == 1
        assert [ends(each) for each in family] == [[RESET, RESET]] * 4
        assert len(set(family.digests())) == 1
        assert echoes(one) and echoes(two)
        assert parent["m0"].read("/run/ends") == b""

        with forward(children[1], "m0", 8000) as own_port, call(own_port):
            pass


def test_a_fork_in_the_middle_of_a_transfer_costs_the_parent_no_byte(fleet, forward, rng):
    parent = serving(fleet)
    pieces = [rng.randbytes(1_000_000) for _ in range(4)]
    with forward(parent, "m0", 8000) as port, call(port) as peer, ThreadPoolExecutor() as threads:
        echoed = threads.submit(lambda: hashlib.sha256(peer.makefile("rb").read()).digest())
        groups = []
        for piece in pieces:
            peer.sendall(piece)
            groups.append(parent.fork(2, clock="stepped"))
        peer.shutdown(socket.SHUT_WR)
        assert echoed.result() == hashlib.sha256(b"".join(pieces)).digest()
    for group in groups:
        group.advance(1)
        assert len(set(group.digests())) == 1
        assert group[0]["m0"].exec("ss -Htn state established").stdout == ""


def test_forks_that_kept_a_connection_would_be_noticed():
    planted = {"COPPICE_PLANT": "host.forks_keep_connections"}
    with LocalFleet("4GiB", env=planted) as local, local.connect() as fleet:
        parent = serving(fleet)
        with parent["m0"].forward(8000) as forward, call(forward.port):
            assert ends(parent.fork(1, clock="stepped")[0]) == []


def restart_once_down(local: LocalFleet) -> None:
    eventually(
        lambda: not json.loads(local.run("status", "--json").stdout)["hosts"][0].get("pid"),
        "the host is down",
    )
    local.up(env={"COPPICE_CRASH_AT": ""})


def test_connections_and_their_forks_come_back_exactly_after_a_crash(rng):
    with LocalFleet("4GiB") as local, local.connect() as fleet:
        parent = serving(fleet)
        with parent["m0"].forward(8000) as forward, call(forward.port) as peer:
            assert echoes(peer, rng.randbytes(50_000))
            early, late = parent.fork(2, clock="stepped")
            assert ends(early) == [RESET]
            parent.pause()
            peer.sendall(b"sent in the pause")
            # A digest would make a checkpoint, which would spare the replay.
            clocks = parent.clock_ns()
            os.kill(fleet.hosts()[0].pid, signal.SIGKILL)
            restart_once_down(local)

            assert parent.clock_ns() == clocks
            assert ends(late) == [RESET]
            assert early.digest() == late.digest()
            parent.resume()
            assert peer.recv(17, socket.MSG_WAITALL) == b"sent in the pause"
            assert echoes(peer)


def test_a_crash_between_a_fork_and_its_hang_ups_loses_none():
    with ExitStack() as stack:
        local = stack.enter_context(LocalFleet("4GiB", env={"COPPICE_CRASH_AT": "fork.recorded"}))
        parent = serving(stack.enter_context(local.connect()))
        port = stack.enter_context(parent["m0"].forward(8000)).port
        peer = stack.enter_context(call(port))
        forking = stack.enter_context(ThreadPoolExecutor()).submit(parent.fork, 2, clock="stepped")
        restart_once_down(local)

        children = forking.result()
        assert [ends(child) for child in children] == [[RESET]] * 2
        assert len(set(children.digests())) == 1
        assert echoes(peer)


def test_a_stepped_cluster_keeps_wall_pace_while_a_connection_is_open(fleet, forward):
    cluster = serving(fleet, "stepped")

    def seconds() -> float:
        return cluster.clock_ns()["m0"] / 1e9

    start, began = seconds(), time.monotonic()
    with forward(cluster, "m0", 8000) as port, call(port):
        eventually(lambda: seconds() > start + 1, "a second has passed in the guest")
        assert seconds() - start <= time.monotonic() - began
    stopped = seconds()
    time.sleep(0.3)
    assert seconds() == stopped
    assert len(ends(cluster)) == 1


def test_a_failure_resets_the_client_instead_of_ending_its_answer(fleet, forward):
    cluster = serving(fleet)
    for nobody in 8001, "/run/absent.sock":
        with forward(cluster, "m0", nobody) as port, pytest.raises(ConnectionResetError):
            with socket.create_connection(("127.0.0.1", port)) as peer:
                peer.recv(1)
    with forward(cluster, "m0", 8000) as port, call(port) as peer:
        cluster.prune()
        with pytest.raises(ConnectionResetError):
            peer.recv(1)


@pytest.mark.parametrize("reader", ["waits", "has stalled"])
def test_stopping_a_forward_resets_a_client_that_has_half_an_answer(fleet, forward, reader):
    cluster = serving(fleet)
    with forward(cluster, "m0", 8000) as port:
        peer = call(port)
        if reader == "has stalled":
            peer.settimeout(2)
            with suppress(TimeoutError):
                while True:
                    peer.sendall(bytes(1 << 16))
            peer.settimeout(None)
    with peer, pytest.raises(ConnectionResetError):
        while peer.recv(1 << 20):
            pass


@pytest.mark.parametrize("client", ["python", "command"])
def test_a_forward_that_is_killed_resets_its_clients(local, fleet, client):
    cluster = serving(fleet)
    words = [str(PROGRAM), "forward", "--json", f"--dir={local.dir}", cluster.id, "m0", "8000"]
    if client == "python":
        words = [str(BUILD / "bin/python"), "-B", "-c", FORWARDER, str(local.dir), cluster.id]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as forwarder:
        try:
            assert forwarder.stdout is not None
            peer = call(json.loads(forwarder.stdout.readline())["port"])
        finally:
            forwarder.kill()
    with peer, pytest.raises(ConnectionResetError):
        peer.recv(1)


def test_stopping_a_forward_closes_its_connections_in_the_machine(fleet, forward):
    cluster = serving(fleet)
    with forward(cluster, "m0", 8000) as port:
        left_open = call(port)
    with left_open:
        eventually(lambda: cluster["m0"].read("/run/ends"), "the server has seen the end")


# It sends half an answer, and aborts once it has been sent all that the sockets will hold.
ABORTING_SERVER = r"""perl -MIO::Socket::INET -MSocket -e '
    $listener = IO::Socket::INET->new(LocalPort => 8000, Listen => 16) or die;
    exit if fork;
    while ($peer = $listener->accept) {
        sysread $peer, $data, 10; syswrite $peer, "half"; sleep 4;
        setsockopt $peer, SOL_SOCKET, SO_LINGER, pack("ii", 1, 0); close $peer }'"""


@pytest.mark.parametrize("size", [100, 12 << 20])
def test_a_servers_reset_is_reported_though_input_is_pending(fleet, size):
    machine = fleet.create("minimal", "stepped")["m0"]
    machine.exec(ABORTING_SERVER).check()
    with pytest.raises(coppice.TaskFailed, match="reset"):
        machine.exchange(8000, bytes(size), 20)


def test_a_forward_goes_on_after_a_failed_accept(fleet, monkeypatch):
    def short_of_descriptors(_):
        monkeypatch.undo()
        raise OSError(errno.EMFILE, "Too many open files")

    machine = serving(fleet)["m0"]
    monkeypatch.setattr("coppice.blocking.runtime.accept", short_of_descriptors)
    with machine.forward(8000) as forward, call(forward.port) as peer:
        assert echoes(peer)


FLOODING_SERVER = r"""perl -MIO::Socket::INET -e '
    $listener = IO::Socket::INET->new(LocalPort => 8000, Listen => 16) or die;
    exit if fork;
    $SIG{PIPE} = "IGNORE";
    while ($peer = $listener->accept) { 1 while syswrite $peer, "x" x 65536; close $peer }'"""


def test_a_clients_reset_is_not_passed_on_as_an_end_while_it_is_being_written_to(fleet, forward):
    """The kernel tells of a reset only once, to the reader or to the writer."""
    cluster = fleet.create("minimal")
    cluster["m0"].exec(FLOODING_SERVER).check()

    def inputs(kind: str) -> list[str]:
        return [each.detail for each in cluster.history() if each.kind == kind]

    with forward(cluster, "m0", 8000) as port:
        for count in range(1, 9):
            with socket.create_connection(("127.0.0.1", port)) as peer:
                peer.recv(1, socket.MSG_PEEK)  # To close with this unread is to reset.
                time.sleep(0.5)  # Either way is right, but by now it should be waiting to write.
            eventually(lambda: len(inputs("cancel")) >= count, "the connection has been ended")
    assert inputs("send") == []


def test_a_reset_that_only_the_writer_was_told_of_is_no_end(fleet, monkeypatch):
    cluster = fleet.create("minimal")
    cluster["m0"].exec(FLOODING_SERVER).check()
    send, receive, told = runtime.send, runtime.receive, threading.Event()

    def slow_to_report(*arguments):
        try:
            send(*arguments)
        except ConnectionResetError:
            told.set()
            time.sleep(1)
            raise

    monkeypatch.setattr(runtime, "send", slow_to_report)
    monkeypatch.setattr(runtime, "receive", lambda *to: told.wait(PATIENCE_S) and receive(*to))
    with cluster["m0"].forward(8000) as forward:
        with socket.create_connection(("127.0.0.1", forward.port)) as peer:
            peer.recv(1, socket.MSG_PEEK)
        eventually(lambda: "cancel" in [each.kind for each in cluster.history()], "it is ended")
    assert "send" not in [each.kind for each in cluster.history()]

"""Forwarded connections: at a fork, across a crash, and on a stepped clock."""

import hashlib
import json
import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pytest
from command import forwarded
from echo_server import RESET, call, echoes, ends, serving
from waiting import eventually

from coppice.local import LocalFleet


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


def test_stopping_a_forward_closes_its_connections_in_the_machine(fleet, forward):
    cluster = serving(fleet)
    with forward(cluster, "m0", 8000) as port:
        left_open = call(port)
    with left_open:
        eventually(lambda: cluster["m0"].read("/run/ends"), "the server has seen the end")

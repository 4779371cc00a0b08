"""A request that is repeated after hosts have forgotten it does not happen again.

Here the ten minutes for which they remember it are twenty seconds.
"""

import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

import grpc
import pytest
from backups import small_cluster
from outages import Wire, kill, stopped
from test_retention import outlast_retention
from waiting import eventually

import coppice
from coppice.blocking import runtime
from coppice.local import LocalFleet
from coppice.receipts import Receipts
from coppice.v1 import coppice_pb2 as api

COUNT = "echo ran >>/run/ran"


@pytest.fixture
def local() -> Iterator[LocalFleet]:
    env = {"COPPICE_TIMINGS": "retention=20"}
    with LocalFleet("1GiB", hosts=2, threads=2, env=env, overcommit=100) as local:
        yield local


@pytest.fixture
def fleet(local: LocalFleet) -> Iterator[coppice.Fleet]:
    with local.connect() as fleet:
        yield fleet


def outlast_requests(fleet: coppice.Fleet) -> None:
    """A command's id is kept for as long again as its result."""
    for host in "h0", "h1", "h0":
        outlast_retention(fleet, host)


class BrokenConnection(grpc.RpcError):
    def code(self) -> grpc.StatusCode:
        return grpc.StatusCode.UNAVAILABLE

    def details(self) -> str:
        return "the connection broke"

    def trailing_metadata(self) -> None:
        return None


def test_no_call_of_a_client_that_stood_still_happens_twice(local, fleet, monkeypatch):
    base = fleet.create("minimal", clock="stepped", host="h0")
    a, b, c, d, e, f, g, h, i = base.fork(9, hosts=["h0"])
    pair = base.fork(2, hosts=["h0", "h1"])
    sleeper = e["m0"].start("trap '' USR1; sleep 1000")
    calls: dict[str, Callable[[], object]] = {
        "exec": lambda: a["m0"].exec(COUNT),
        "chosen id": lambda: b["m0"].exec(COUNT, request_id="chosen"),
        "group": lambda: [each.check() for each in pair.exec(COUNT, "m0")],
        "advance": lambda: c.advance(0.1),
        "fault": d["m1"].crash,
        "signal": lambda: sleeper.kill(10),
        "start": lambda: f["m0"].start(COUNT),
        "fork": lambda: g.fork(1, labels={"made": "late"}),
        "protect": h.protect,
        "pause": i.pause,
    }
    send = runtime.call_for_trailers
    answered: list[object] = []
    losing_replies, resumed = threading.Event(), threading.Event()

    def stand_still(method: Any, request: Any, **options: Any) -> Any:
        reply = send(method, request, **options)
        if not losing_replies.is_set() or not getattr(request, "request_id", ""):
            return reply
        answered.append(request)
        resumed.wait()
        raise BrokenConnection

    def inputs() -> dict[str, int]:
        return {each.id: each.status().moment.input_count for each in fleet.list()}

    monkeypatch.setattr(runtime, "call_for_trailers", stand_still)
    losing_replies.set()
    with ThreadPoolExecutor(len(calls)) as threads:
        try:
            futures = {name: threads.submit(call) for name, call in calls.items()}
            eventually(lambda: len(answered) == len(calls) + 1, "every request has been answered")
            losing_replies.clear()
            assert len(fleet.list({"made": "late"}).prune()) == 1
            h.unprotect()
            i.resume()
            before = inputs()
            outlast_requests(fleet)
            # What a cluster has forgotten goes with it, and a refusal must not hide that.
            a.move("h1")
            pair[1].pause()
        finally:
            resumed.set()
    assert inputs() == before
    assert not fleet.get(h.id).protected and not fleet.get(i.id).paused
    # A process that nobody has waited for is remembered for as long as it takes.
    assert futures.pop("start").exception() is None
    outcomes = {name: type(each.exception()) for name, each in futures.items()}
    assert outcomes == dict.fromkeys(futures, coppice.ResultLost)
    assert a["m0"].read("/run/ran") == b"ran\n"


def test_a_command_that_a_restored_backup_has_run_is_not_run_again(
    local, fleet, monkeypatch, tmp_path
):
    def restore_before_the_reply(method: Any, request: Any, **options: Any) -> Any:
        reply = send(method, request, **options)
        if not getattr(request, "request_id", ""):
            return reply
        monkeypatch.undo()
        local.json("backup", tmp_path / "backup")
        local.json("prune", "--force", cluster.id)
        local.json("restore", tmp_path / "backup")
        raise BrokenConnection

    cluster = small_cluster(fleet, tmp_path)
    cluster.protect()
    send = runtime.call_for_trailers
    monkeypatch.setattr(runtime, "call_for_trailers", restore_before_the_reply)
    with pytest.raises(coppice.ResultLost):
        cluster["m0"].exec(COUNT)
    assert fleet.get(cluster.id)["m0"].read("/run/ran") == b"ran\n"


# The new fleet's one host is h0, so it has never heard of h1.
@pytest.mark.parametrize("host", ["h0", "h1"])
def test_nor_is_it_run_again_in_a_new_fleet_at_the_same_addresses(
    local, fleet, monkeypatch, tmp_path, host
):
    def replace_the_fleet_before_the_reply(method: Any, request: Any, **options: Any) -> Any:
        reply = send(method, request, **options)
        if not getattr(request, "request_id", ""):
            return reply
        monkeypatch.undo()
        local.json("backup", tmp_path / "backup")
        local.down()
        shutil.move(local.dir / "tls", tmp_path)
        shutil.rmtree(local.dir)
        port = cluster._record.host_address.split(":")[1]
        local.json("up", "--memory=1GiB", "--threads=2", f"--port={port}")
        local.down()
        shutil.copytree(tmp_path / "tls", local.dir / "tls", dirs_exist_ok=True)
        local.json("up")
        local.json("restore", tmp_path / "backup")
        raise BrokenConnection

    cluster = small_cluster(fleet, tmp_path, host=host)
    for _ in range(300):  # The new fleet's revisions are lower.
        cluster.protect()
    send = runtime.call_for_trailers
    monkeypatch.setattr(runtime, "call_for_trailers", replace_the_fleet_before_the_reply)
    with pytest.raises(coppice.ResultLost):
        cluster["m0"].exec(COUNT)
    assert fleet.get(cluster.id)["m0"].read("/run/ran") == b"ran\n"


@pytest.mark.parametrize("route", ["with a receipt", "with none", "through another host"])
def test_nor_in_a_fleet_that_went_back_before_the_restore(
    local, fleet, monkeypatch, tmp_path, route
):
    def go_back_before_the_reply(method: Any, request: Any, **options: Any) -> Any:
        reply = send(method, request, **options)
        if not getattr(request, "request_id", ""):
            return reply
        monkeypatch.undo()
        local.json("backup", tmp_path / "backup")
        local.down()
        shutil.rmtree(local.dir)
        shutil.move(monday, local.dir)
        local.up()
        local.json("restore", tmp_path / "backup")
        if route != "with a receipt":  # As the command line has none.
            cluster._connection.receipts = Receipts()
            with local.connect() as other:
                owner = other.get(cluster.id).host
                hosts = {each.name == owner: each.address for each in other.hosts()}
            address = hosts[route == "with none"]
            monkeypatch.setattr(cluster._connection, "_choose", lambda *_: address)
        raise BrokenConnection

    local.down()
    monday = shutil.copytree(local.dir, tmp_path / "monday")
    local.up()
    cluster = small_cluster(fleet, tmp_path)
    for _ in range(300):
        cluster.protect()
    send = runtime.call_for_trailers
    monkeypatch.setattr(runtime, "call_for_trailers", go_back_before_the_reply)
    with pytest.raises(coppice.ResultLost) as lost:
        cluster["m0"].exec(COUNT, request_id="chosen")
    assert "was not made" not in str(lost.value)
    with pytest.raises(coppice.ResultLost):
        cluster["m0"].exec(COUNT, request_id="chosen")
    with local.connect() as other:
        assert other.get(cluster.id)["m0"].read("/run/ran") == b"ran\n"


def test_nor_if_its_caller_repeats_it_by_its_id(local, monkeypatch, tmp_path):
    def lose_the_reply(method: Any, request: Any, **options: Any) -> Any:
        reply = send(method, request, **options)
        if getattr(request, "request_id", ""):
            raise BrokenConnection
        return reply

    with coppice.connect(local.dir, patience=0) as impatient, local.connect() as fleet:
        cluster = small_cluster(fleet, tmp_path)
        cluster.protect()
        machine = impatient.get(cluster.id)["m0"]
        send = runtime.call_for_trailers
        monkeypatch.setattr(runtime, "call_for_trailers", lose_the_reply)
        with pytest.raises(coppice.Unavailable):
            machine.exec(COUNT, request_id="chosen")
        monkeypatch.undo()
        local.json("backup", tmp_path / "backup")
        local.json("prune", "--force", cluster.id)
        local.json("restore", tmp_path / "backup")
        with pytest.raises(coppice.ResultLost):
            machine.exec(COUNT, request_id="chosen")
        assert cluster["m0"].read("/run/ran") == b"ran\n"


def test_a_new_command_in_a_restored_cluster_is_retried(local, fleet, monkeypatch, tmp_path):
    def lose_the_request(method: Any, request: Any, **options: Any) -> Any:
        if not getattr(request, "request_id", ""):
            return send(method, request, **options)
        losing.undo()
        local.json("restore", tmp_path / "backup")  # It finds nothing to do.
        raise BrokenConnection

    cluster = small_cluster(fleet, tmp_path)
    cluster.protect()
    local.json("backup", tmp_path / "backup")
    local.json("prune", "--force", cluster.id)
    local.json("restore", tmp_path / "backup")
    send = runtime.call_for_trailers
    for host in fleet.hosts():
        with local.connect() as other:
            machine = other.get(cluster.id)["m0"]
            monkeypatch.setattr(other._connection, "_choose", lambda *_: host.address)
            with monkeypatch.context() as losing:
                losing.setattr(runtime, "call_for_trailers", lose_the_request)
                machine.exec(COUNT).check()
    assert fleet.get(cluster.id)["m0"].read("/run/ran") == b"ran\nran\n"


def test_a_reply_that_is_read_late_does_not_age_the_next_request(local, fleet, monkeypatch):
    def read_late(method: Any, request: Any, **options: Any) -> Any:
        monkeypatch.undo()
        reply = runtime.call_for_trailers(method, request, **options)
        cluster["m0"].exec("true").check()
        outlast_requests(fleet)
        return reply

    cluster = fleet.create("minimal", clock="stepped", host="h0")
    with local.connect() as suspended:
        machine = suspended.get(cluster.id)["m0"]
        monkeypatch.setattr(runtime, "call_for_trailers", read_late)
        machine.exec("true").check()
        assert machine.exec("echo new").stdout == "new\n"


def test_a_suspended_command_line_does_not_advance_twice(local, fleet, tmp_path):
    cluster = fleet.create("minimal", clock="stepped", host="h0")

    def marks() -> int:
        return sum(each.kind == "advance" for each in cluster.history())

    [relay] = [each.address for each in fleet.hosts() if each.name == "h1"]
    with closing(Wire(relay)) as wire:
        shutil.copytree(local.dir / "tls/client", tmp_path / "tls/client")
        (tmp_path / "endpoints").write_text(wire.address)
        words = [local.program, "advance", f"--dir={tmp_path}", cluster.id, "8000h"]
        with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as command:
            try:
                eventually(marks, "the advance has begun")
                with stopped(command.pid):
                    wire.drop_connections()
                    outlast_requests(fleet)
                    local.down()
                    local.up()
                eventually(lambda: command.poll() is not None or marks() > 1, "it has asked again")
                assert marks() == 1
                assert "has not been run again" in command.communicate()[1]
                assert command.returncode != 0
            finally:
                command.kill()


def test_a_fork_that_has_waited_for_longer_than_that_survives_a_crash(local, fleet):
    base = fleet.create("minimal", clock="stepped", host="h0")
    in_the_way = base.fork(12, hosts=["h0"], clock="live")  # At rest they would give up room.
    words = [local.program, "fork", f"--dir={local.dir}", base.id, "-n7", "--on=h0", "--wait=20m"]
    with ThreadPoolExecutor(2) as threads, local.connect() as idle:
        same = idle.get(base.id)
        python = threads.submit(base.fork, 7, hosts=["h0"], wait=1200)
        command = threads.submit(lambda: subprocess.check_output(words))
        try:
            time.sleep(3)
            other = fleet.create("minimal", clock="stepped", host="h1")
            other.fork(1, paused=True, hosts=["h1"]).prune()
            outlast_requests(fleet)
            assert not python.done() and not command.done()
            kill(local, "h0")
            local.up()
        finally:
            in_the_way.prune()
        assert len(python.result()) == len(command.result().split()) == 7
        # Nor is the new request of a client that has long been idle taken for an old one.
        assert len(same.fork(1, paused=True)) == 1


def test_an_undo_before_a_drain_does_not_stop_its_retry(local, fleet, monkeypatch):
    def lose_the_request(method: Any, request: Any, **options: Any) -> Any:
        if not isinstance(request, api.DrainRequest):
            return send(method, request, **options)
        monkeypatch.undo()
        raise BrokenConnection

    send = runtime.call_for_trailers
    with local.connect() as other:
        other.drain("h1")
        fleet.list()
        other.drain("h1", undo=True)
    monkeypatch.setattr(runtime, "call_for_trailers", lose_the_request)
    fleet.drain("h1")
    fleet.list()  # For which the host catches up.
    assert [each.name for each in fleet.hosts() if each.drained] == ["h1"]


@pytest.mark.parametrize("was_drained", [True, False])
def test_the_repeat_of_an_undo_leaves_a_later_drain(local, fleet, monkeypatch, was_drained):
    def drain_before_the_reply(method: Any, request: Any, **options: Any) -> Any:
        reply = send(method, request, **options)
        if not isinstance(request, api.DrainRequest):
            return reply
        monkeypatch.undo()
        local.json("drain", "h1")
        raise BrokenConnection

    send = runtime.call_for_trailers
    if was_drained:
        fleet.drain("h1")
    monkeypatch.setattr(runtime, "call_for_trailers", drain_before_the_reply)
    fleet.drain("h1", undo=True)
    fleet.list()  # For which the host catches up.
    assert [each.name for each in fleet.hosts() if each.drained] == ["h1"]

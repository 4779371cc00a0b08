"""A stream of events tells of every change, or says that it has missed some."""

import asyncio
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from itertools import count
from pathlib import Path
from threading import Thread

import grpc
import pytest
from browser import Gateway
from outages import Wire, connect_to, etcd_addresses, etcdctl, joined, log_of
from waiting import PATIENCE_S, eventually

import coppice
from coppice.fleet_folder import CHANNEL_OPTIONS, FleetFolder
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api


@pytest.fixture
def local() -> Iterator[LocalFleet]:
    with LocalFleet("4GiB", threads=2) as local:
        yield local


def test_a_crash_of_one_hosts_engine_changes_no_stream():
    with LocalFleet("1GiB", 2, 1) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", paused=True, host="h1")
        created = next(event for event in fleet.events(1) if cluster.id in event.clusters)
        os.kill(next(it.engine_pid for it in fleet.hosts() if it.name == "h0"), signal.SIGKILL)
        eventually(lambda: "the engine stopped" in log_of(local, "h0"), "h0 has noticed")
        cluster.prune()
        heard = []
        for host in "h0", "h1":
            with connect_to(local, host) as direct:
                event = next(direct.events(created.revision))
                heard.append((event.revision, event.kind))
        assert heard[0] == heard[1] and heard[0][1] == "pruned"


def test_a_host_that_fell_behind_a_compaction_says_what_it_missed(local):
    etcd = etcd_addresses(local.dir)
    wire = Wire(etcd[0])
    with (
        local.connect() as fleet,
        joined(local, "behind", [wire.address]),
        connect_to(local, "behind", PATIENCE_S) as direct,
    ):
        base = fleet.create("minimal", paused=True, host="h0")
        base.protect()
        seen = next(event for event in direct.events(1) if event.detail == "protected")
        wire.cut = {"requests", "replies"}
        eventually(lambda: "Lost touch" in log_of(local, "behind"), "its watch has broken")
        base.label({"first": "change"})
        base.label({"second": "change"})
        revision = etcdctl(local.dir, etcd, "put", "elsewhere", "1")["header"]["revision"]
        tls = local.dir / "tls/etcd"
        keys = [f"--cacert={tls}/ca.pem", f"--cert={tls}/cert.pem", f"--key={tls}/key.pem"]
        subprocess.run(["etcdctl", *keys, f"--endpoints={etcd[0]}", "compact", str(revision)])
        wire.cut = set()

        events = direct.events(seen.revision)
        assert next(events).kind == "missed"
        base.unprotect()
        assert next(events).detail == "unprotected"
    wire.close()


@contextmanager
def host_to_cut_off(local: LocalFleet) -> Iterator[tuple[Path, Wire]]:
    """A client's folder, which lists that host first, and the host's only wire to etcd."""
    wire = Wire(etcd_addresses(local.dir)[0])
    with closing(wire), joined(local, "far", [wire.address]), local.connect() as fleet:
        hosts = sorted(fleet.hosts(), key=lambda host: host.name != "far")
        folder = local.dir / "client"
        shutil.copytree(local.dir / "tls/client", folder / "tls/client")
        (folder / "endpoints").write_text("\n".join(host.address for host in hosts))
        yield folder, wire


def test_a_stream_leaves_a_host_that_is_cut_off_from_etcd(local):
    with host_to_cut_off(local) as (folder, wire), local.connect() as fleet:
        base = fleet.create("minimal", paused=True, host="h0")
        base.protect()
        endpoints = (folder / "endpoints").read_text()
        (folder / "endpoints").write_text(endpoints.split()[0])
        with coppice.connect(folder, patience=PATIENCE_S) as watcher:
            events = watcher.events(1)
            next(event for event in events if event.detail == "protected")
            (folder / "endpoints").write_text(endpoints)
            wire.cut = {"requests", "replies"}
            base.unprotect()
            told: list[coppice.Event] = []
            Thread(target=lambda: told.append(next(events)), daemon=True).start()
            assert eventually(lambda: told, "the change is told")[0].detail == "unprotected"


def test_a_stream_raises_if_no_host_that_it_knows_reaches_etcd(local):
    with host_to_cut_off(local) as (_, wire), connect_to(local, "far", 1) as watcher:
        events = watcher.events(1)
        next(events)
        wire.cut = {"requests", "replies"}
        raised = []

        def follow() -> None:
            with pytest.raises(coppice.Unavailable, match="etcd") as error:
                list(events)
            raised.append(error)

        Thread(target=follow, daemon=True).start()
        eventually(lambda: raised, "it raises")


def test_the_web_page_leaves_a_host_that_is_cut_off_from_etcd(local):
    with host_to_cut_off(local) as (folder, wire), Gateway(folder) as gateway:
        browser = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        page = browser.open(gateway.invitation()).url
        with local.connect() as fleet:
            base = fleet.create("minimal", paused=True, host="h0")
            wire.cut = {"requests", "replies"}
            base.protect()
        [shown] = json.load(browser.open(page + "tree"))
        assert shown.get("protected")


@pytest.mark.parametrize("client", ["python", "command"])
def test_a_stream_that_breaks_before_its_first_event_skips_nothing(local, fleet, tmp_path, client):
    """The client calls a relay, which breaks the first stream just as the cluster is protected."""
    base = fleet.create("minimal", paused=True)
    folder = FleetFolder(local.dir)
    host = grpc.secure_channel(folder.endpoints()[0], folder.credentials(), CHANNEL_OPTIONS[:1])
    streams = count(-1 if client == "python" else 0)  # Python first asks only for the start.

    def relay_events(request: bytes, context: grpc.ServicerContext) -> Iterator[bytes]:
        events = host.unary_stream("/coppice.v1.Coppice/Events")(request, timeout=PATIENCE_S)
        if (number := next(streams)) < 0:
            yield next(events)
            return
        if number > 0:
            time.sleep(0.5)  # For the host to see the call, which matters only if this test fails.
            base.unprotect()
            yield next(events)
            return
        if not api.EventsRequest.FromString(request).after_revision:  # It asks for the start.
            yield next(events)
        base.protect()
        context.abort(grpc.StatusCode.UNAVAILABLE, "the connection broke")

    handlers = {
        "Hosts": grpc.unary_unary_rpc_method_handler(lambda *_: b""),
        "List": grpc.unary_unary_rpc_method_handler(
            lambda request, _: host.unary_unary("/coppice.v1.Coppice/List")(request)
        ),
        "Events": grpc.unary_stream_rpc_method_handler(relay_events),
    }
    relay = grpc.server(
        ThreadPoolExecutor(), [grpc.method_handlers_generic_handler("coppice.v1.Coppice", handlers)]
    )
    key = [(local.dir / "tls/host" / name).read_bytes() for name in ("key.pem", "cert.pem")]
    port = relay.add_secure_port("127.0.0.1:0", grpc.ssl_server_credentials([key]))
    (tmp_path / "tls").symlink_to(local.dir / "tls")
    (tmp_path / "endpoints").write_text(f"127.0.0.1:{port}")
    relay.start()
    try:
        if client == "python":
            with coppice.connect(tmp_path) as watcher:
                assert next(watcher.events()).detail == "protected"
        else:
            assert local.json("events", "-n1", f"--dir={tmp_path}")["detail"] == "protected"
    finally:
        relay.stop(None)
        host.close()


def test_a_change_between_the_call_and_the_first_iteration_is_told(local):
    with local.connect() as fleet, ThreadPoolExecutor() as threads:
        cluster = fleet.create("minimal", paused=True)
        events = fleet.events()
        cluster.protect()
        first, numbers = threads.submit(lambda: next(events).detail), count()
        eventually(lambda: cluster.label({"n": next(numbers)}) or first.done(), "there is one")
        assert first.result() == "protected"


@pytest.mark.parametrize(("block_s", "first"), [(PATIENCE_S, "updated"), (1e-6, "missed")])
def test_under_asyncio_such_a_change_is_told_or_said_to_be_missed(
    local, fleet, monkeypatch, block_s, first
):
    async def main() -> str:
        async with coppice.aio.connect(local.dir) as watcher:
            events = watcher.events()
            cluster.protect()
            async with asyncio.timeout(PATIENCE_S):
                async for event in events:
                    return event.kind
        return ""

    monkeypatch.setattr("coppice.aio.runtime._LONGEST_BLOCK_S", block_s, raising=False)
    cluster = fleet.create("minimal", paused=True)
    assert asyncio.run(main()) == first


def test_under_asyncio_a_stream_goes_to_the_host_that_told_its_start(local, monkeypatch):
    monkeypatch.setattr("coppice.aio.runtime._LONGEST_BLOCK_S", PATIENCE_S)
    watcher = coppice.aio.connect(local.dir)
    watcher.events()
    assert watcher._connection._last_answered in FleetFolder(local.dir).endpoints()

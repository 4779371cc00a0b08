"""A request that others keep overtaking gets its turn, and still never follows a later one."""

import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import grpc
import pytest
from waiting import PATIENCE_S, eventually

import coppice
from coppice.fleet_folder import CHANNEL_OPTIONS, FleetFolder
from coppice.v1 import coppice_pb2 as api

LINK_S = 0.3


class SlowClient:
    """Sends one attempt at a time, each as of the reply to the last."""

    def __init__(self, channel: grpc.Channel) -> None:
        self._channel = channel
        self._seen = "0"
        self.overtakings = 0
        assert self.attempt(api.ListRequest())

    def attempt(self, request: Any) -> bool:
        """False if it was overtaken."""
        method = request.DESCRIPTOR.name.removesuffix("Request")
        headers = [("coppice-seen", self._seen), ("coppice-client", f"slow {self.overtakings}")]
        stub: Any = self._channel.unary_unary(f"/coppice.v1.Coppice/{method}")
        call = stub.future(request.SerializeToString(), PATIENCE_S, metadata=headers)
        trailers = dict(call.trailing_metadata())
        self._seen = trailers["coppice-seen"]
        if "coppice-overtaken" in trailers:
            self.overtakings += 1
            return False
        call.result()
        return True


@pytest.fixture
def cluster(fleet) -> coppice.Cluster:
    return fleet.create("minimal", paused=True)


@pytest.fixture
def slow(local, cluster) -> Iterator[SlowClient]:
    folder = FleetFolder(local.dir)
    [address] = folder.endpoints()
    with grpc.secure_channel(address, folder.credentials(), CHANNEL_OPTIONS[:1]) as channel:
        yield SlowClient(channel)


def rivals(kind: str, cluster: coppice.Cluster) -> tuple[Any, Callable[[], object]]:
    """The slow client's request, and another client's that it would undo."""
    named: dict[str, Any] = {"request_id": f"random:{kind}-{cluster.id}", "clusters": [cluster.id]}
    if kind == "unprotect":
        return api.UpdateRequest(**named, is_protected=False), cluster.protect
    if kind == "prune":
        return api.PruneRequest(**named, force=True), cluster.protect
    request = api.InjectRequest(**named)
    request.fault.partition.sides.add(names=["m0"])
    return request, cluster.heal


def is_untouched(fleet: coppice.Fleet, cluster: coppice.Cluster) -> bool:
    return cluster in fleet.list() and fleet.get(cluster.id).protected and not cluster.faults()


KINDS = pytest.mark.parametrize("kind", ["unprotect", "prune", "partition"])


@KINDS
def test_it_is_void_however_often_it_has_been_overtaken(fleet, cluster, slow, kind):
    request, later = rivals(kind, cluster)
    cluster.protect()
    later()
    slow.overtakings = 20
    assert not slow.attempt(request)
    assert is_untouched(fleet, cluster)
    assert slow.attempt(request)
    assert not is_untouched(fleet, cluster)


@KINDS
def test_a_client_that_dies_in_its_turn_holds_nobody_up_for_good(fleet, cluster, slow, kind):
    request, later = rivals(kind, cluster)
    cluster.protect()
    for _ in range(3):
        later()
        assert not slow.attempt(request)
    later()
    assert not slow.attempt(request)
    assert is_untouched(fleet, cluster)


@KINDS
def test_it_gets_through_though_another_client_never_rests(cluster, slow, kind):
    request, later = rivals(kind, cluster)
    has_begun, is_over = threading.Event(), threading.Event()

    def never_rest() -> None:
        with suppress(coppice.ClusterNotFound):  # Once the prune has got through.
            while not is_over.is_set():
                later()
                has_begun.set()

    def arrives_in_order() -> bool:
        time.sleep(LINK_S)
        return slow.attempt(request)

    with ThreadPoolExecutor() as threads:
        other = threads.submit(never_rest)
        try:
            assert has_begun.wait(PATIENCE_S)
            eventually(arrives_in_order, "it has had its turn")
        finally:
            is_over.set()
    other.result()
    assert 0 < slow.overtakings < 8


def test_a_request_waits_for_one_turn_though_the_slow_client_keeps_getting_more(cluster, slow):
    request, _ = rivals("unprotect", cluster)
    cluster.expire(3600)

    def is_overtaken_by_a_renewal() -> bool:
        cluster._update(ttl_us=3600 * 10**6, extend_only=True)
        return not slow.attempt(request)

    slow.overtakings = 20
    assert is_overtaken_by_a_renewal()
    with ThreadPoolExecutor() as threads:
        label = threads.submit(cluster.label, {"step": "7"})
        try:
            eventually(lambda: is_overtaken_by_a_renewal() and label.done(), "the label has passed")
        finally:
            eventually(lambda: slow.attempt(request), "the turn is over")


@pytest.mark.parametrize("call", ["protect", "keep"])
def test_a_cluster_does_not_expire_during_a_dead_clients_turn(fleet, cluster, slow, call):
    request, _ = rivals("unprotect", cluster)
    cluster.expire(3600)
    assert not slow.attempt(request)
    time.sleep(6)  # So its turn lasts 12 s.
    cluster.expire(8)
    slow.overtakings = 20
    assert not slow.attempt(request)
    cluster.protect() if call == "protect" else fleet.group([cluster]).keep([cluster])
    assert fleet.get(cluster.id).protected


@pytest.mark.parametrize("call", ["protect", "keep"])
@pytest.mark.parametrize("rival", ["label", "expire"])
def test_a_request_that_keeps_a_cluster_from_expiring_gets_a_turn(cluster, slow, call, rival):
    named: dict[str, Any] = {"request_id": f"random:{call}-{cluster.id}"}
    request: Any = api.UpdateRequest(**named, clusters=[cluster.id], is_protected=True)
    if call == "keep":
        request = api.PruneRequest(**named, protect=[cluster.id])
    cluster.expire(3600)
    has_begun, is_over = threading.Event(), threading.Event()

    def never_rest() -> None:
        while not is_over.is_set():
            cluster.label({"step": "7"}) if rival == "label" else cluster.expire(3600)
            has_begun.set()

    def arrives_in_order() -> bool:
        time.sleep(LINK_S)
        return slow.attempt(request)

    with ThreadPoolExecutor() as threads:
        other = threads.submit(never_rest)
        try:
            assert has_begun.wait(PATIENCE_S)
            assert any(arrives_in_order() for _ in range(12))
        finally:
            is_over.set()
    other.result()

"""A lease keeps its clusters for as long as any host can renew them."""

import threading
from collections.abc import Iterator

import pytest
from outages import connect_to
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    with LocalFleet("4GiB", hosts=2, threads=2) as local:
        yield local


@pytest.mark.parametrize("method", ["List", "Update"])
def test_a_host_that_holds_a_renewal_holds_up_no_later_one(local, monkeypatch, method):
    """h1 holds these calls, as one does that is cut off from etcd. It was the last to answer."""

    class Held:
        def with_call(self, *arguments, **options):
            reached.set()
            released.wait()
            return send.with_call(*arguments, **options)

        def __call__(self, *arguments, **options):
            return self.with_call(*arguments, **options)[0]

    def expiries_us() -> list[int]:
        return [each._record.expires_us for each in witness.list()]

    def all_are_renewed() -> None:
        before = expiries_us()
        eventually(lambda: all(map(int.__gt__, expiries_us(), before)), "all are renewed")

    monkeypatch.setattr(coppice.lease, "_RENEWALS_PER_TTL", 5000)
    reached, released = threading.Event(), threading.Event()
    with (
        connect_to(local, "h0", PATIENCE_S) as witness,
        local.connect() as shared,
        coppice.Lease(shared, 1000) as spread,
    ):
        there = spread.create("minimal", paused=True, host="h1")
        spread.create("minimal", paused=True, host="h0")
        with coppice.Lease(shared, 1000) as other:
            other.create("minimal", paused=True, host="h0")
            methods = shared._connection._channel(there._record.host_address).methods
            send, methods[method] = methods[method], Held()
            try:
                eventually(lambda: there.status() and reached.is_set(), "h1 holds a renewal")
                for _ in range(3):
                    all_are_renewed()
            finally:
                released.set()

"""etcd answers every call, but slowly."""

import time

import pytest
from etcd_relay import EtcdRelay
from outages import joined, kill
from waiting import eventually

from coppice.local import LocalFleet

TTL_S = 8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is several slow commits late")
def test_a_time_to_live_ends_on_time():
    def delay_tick() -> None:
        time.sleep(0.8)
        relay.hold(b"coppice/tree/clock", delay_tick, copies=False).released.set()

    with LocalFleet("1GiB", threads=1) as local, EtcdRelay(local) as relay:
        with joined(local, "x", [relay.address]), local.connect() as fleet:
            root = fleet.create("minimal", paused=True, host="x")
            kill(local, "h0")
            delay_tick()
            began = time.monotonic()  # Before the fork, so that no stall can hide the bug.
            root.fork(1, paused=True, ttl=TTL_S)
            eventually(lambda: len(fleet.list()) == 1, "it has expired")
            assert time.monotonic() - began < TTL_S + 3

"""A fork with `wait` is refused early only if it could never fit."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from outages import connect_to, kill
from small_disk import fill_up, on_a_small_disk, store_of
from test_repairs import is_alive
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet

LONG_S = 10 * PATIENCE_S


def test_a_fork_waits_for_a_host_that_is_down_and_holds_nobody_back():
    with LocalFleet("1GiB", hosts=2, threads=1, overcommit=100) as local:
        with ThreadPoolExecutor(1) as thread, local.connect() as fleet:
            base = fleet.create("minimal", clock="stepped", host="h0")
            kill(local, "h1")
            eventually(lambda: sum(each.serving for each in fleet.hosts()) == 1, "its lease lapses")
            # One host has room for about 16.
            with pytest.raises(coppice.BudgetExceeded, match="only if a host that is down"):
                base.fork(22)
            with pytest.raises(coppice.BudgetExceeded, match="waiting cannot help"):
                base.fork(200, wait=LONG_S)
            waiting = thread.submit(base.fork, 22, wait=LONG_S)
            time.sleep(2)
            base.fork(1, clock="live").prune()
            assert not waiting.done(), waiting.exception()
            local.up()
            assert len(waiting.result()) == 22


def test_a_hog_does_not_make_a_fork_seem_too_large_for_an_empty_host():
    with on_a_small_disk() as local, ThreadPoolExecutor(1) as thread, local.connect() as fleet:
        base = fleet.create("minimal", clock="stepped")
        fill_up(store_of(fleet.hosts()[0]), leaving_bytes=60 << 20)
        [hog] = base.fork(1, clock="live", paused=True)
        hog.resume()
        hog["m0"].exec("head -c 1500M /dev/urandom >/dev/shm/x 2>/dev/null &")
        eventually(
            lambda: any("is full: " in each.stalled for each in fleet.activity()),
            "the hog stalls",
            LONG_S,
        )
        waiting = thread.submit(base.fork, 400, paused=True, wait=LONG_S)
        time.sleep(5)
        hog.prune()
        assert len(waiting.result()) == 400


def test_a_group_gets_the_room_that_resting_clusters_are_not_using():
    with LocalFleet("1GiB", threads=2, overcommit=100) as local, local.connect() as fleet:
        base = fleet.create("minimal", clock="stepped")
        # About 16 fit while they run, and so few leave the host short of nothing.
        base.fork(7)
        assert len(base.fork(12, wait=PATIENCE_S)) == 12


def test_a_fork_waits_for_a_host_that_it_names():
    with LocalFleet("1GiB", hosts=2, threads=1, overcommit=100) as local:
        with ThreadPoolExecutor(1) as thread, connect_to(local, "h0") as impatient:
            with local.connect() as fleet:
                base = fleet.create("minimal", clock="stepped", host="h0")
            kill(local, "h1")
            eventually(lambda: not is_alive(local, "h1"), "its lease lapses")
            waiting = thread.submit(impatient.get(base.id).fork, 2, hosts=["h0", "h1"], wait=LONG_S)
            assert not wait([waiting], 3).done, waiting.exception()
            local.up()
            assert len(waiting.result()) == 2

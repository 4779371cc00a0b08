"""A likely parent is preloaded by other hosts, and a far sibling's first pages are foreseen."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from lock_task import LOCK
from outages import kill
from waiting import eventually

import coppice
from coppice import rl
from coppice.local import LocalFleet

HOARD_MIB = 24
SUM = "md5sum /run/hoard"
REFRESH_S = 60  # The preload of a stepped parent is not replaced any sooner.
GROUP = 40  # Placement would not give so many to one host of two threads.


@contextmanager
def own_fleet(**env: str) -> Iterator[tuple[LocalFleet, coppice.Fleet, coppice.Cluster, str]]:
    """Two hosts, and on h0 the last of a large group, with pages that are nowhere else."""
    with LocalFleet("4GiB", 2, 2, env) as local, local.connect() as fleet:
        root = fleet.create("minimal", clock="stepped", host="h0")
        group = root.fork(GROUP, paused=True, hosts=["h0"])
        group[1:].prune()
        winner = group[0]
        winner.resume()
        winner["m0"].exec(f"head -c {HOARD_MIB}M /dev/urandom > /run/hoard").check()
        yield local, fleet, winner, winner["m0"].exec(SUM).check().stdout


def counters(fleet: coppice.Fleet, name: str) -> dict[str, int]:
    return next(host.counters for host in fleet.hosts() if host.name == name)


def growth_on_h1(fleet: coppice.Fleet, parent: coppice.Cluster, script: str, expected: str):
    before = counters(fleet, "h1")
    [sibling] = parent.fork(1, hosts=["h1"])
    assert sibling["m0"].exec(script).check().stdout == expected
    return {name: value - before[name] for name, value in counters(fleet, "h1").items()}


def test_a_winner_is_preloaded_until_it_is_pruned():
    with own_fleet() as (_, fleet, winner, checksum):
        earliest_refresh = time.monotonic() + REFRESH_S
        winner.protect()
        eventually(lambda: counters(fleet, "h1")["preloads_held"] == 1, "h1 has preloaded it")
        grew = growth_on_h1(fleet, winner, SUM, checksum)
        assert grew["cuts_borrowed_warm"] == 1
        assert grew["peer_demand_bytes"] == grew["borrow_first_bytes"] == 0

        # A parent that has run on is forked as it is now, and not as it was preloaded.
        winner["m0"].exec("echo later >> /run/hoard").check()
        later = winner["m0"].exec(SUM).check().stdout
        grew = growth_on_h1(fleet, winner, SUM, later)
        assert grew["cuts_borrowed_stale"] + grew["cuts_borrowed_warm"] == 1
        assert grew["cuts_borrowed_stale"] == 1 or time.monotonic() > earliest_refresh

        winner.prune(force=True)
        eventually(lambda: counters(fleet, "h1")["preloads_held"] == 0, "h1 has let it go")


def test_a_new_root_with_an_idle_limit_is_preloaded():
    with LocalFleet("4GiB", 2, 1) as local, local.connect() as fleet:
        root = fleet.create("minimal", host="h0", idle=1)
        eventually(lambda: counters(fleet, "h1")["preloads_held"] == 1, "h1 has preloaded it")
        grew = growth_on_h1(fleet, root, "hostname", "m0\n")
        assert grew["cuts_borrowed_stale"] + grew["cuts_borrowed_warm"] == 1


def test_a_client_can_have_a_single_copy_preloaded_for_the_group_that_it_names():
    with LocalFleet("4GiB", 2, 2) as local, local.connect() as fleet:
        [start] = fleet.create("minimal", clock="stepped", host="h0").fork(1)
        with pytest.raises(coppice.InvalidRequest, match="from 1 to 512"):
            start.preload(513)
        start.preload(GROUP)
        eventually(lambda: counters(fleet, "h1")["preloads_held"] == 1, "h1 has preloaded it")
        grew = growth_on_h1(fleet, start, "hostname", "m0\n")
        assert grew["cuts_borrowed_warm"] == 1
        assert grew["peer_demand_bytes"] == grew["borrow_first_bytes"] == 0


def test_a_tasks_start_is_preloaded_for_a_group_like_the_last():
    with LocalFleet("4GiB", 2, 2) as local, local.connect() as fleet:

        def preloads_held() -> int:
            return sum(host.counters["preloads_held"] for host in fleet.hosts())

        with rl.start(fleet, LOCK, cache=False) as start:
            start.fork(GROUP // 2, clock="stepped")
        eventually(lambda: not preloads_held(), "that start has been let go")
        with rl.start(fleet, LOCK, cache=False):
            eventually(preloads_held, "the next start has been preloaded")


def test_a_preload_brings_into_ram_what_the_parent_has_just_used():
    with own_fleet() as (_, fleet, winner, _):
        winner.protect()
        eventually(lambda: counters(fleet, "h1")["preloads_held"] == 1, "h1 has preloaded it")
        assert counters(fleet, "h1")["fetched_pages"] >= HOARD_MIB * 256


def test_a_sibling_of_a_preloaded_cut_never_needs_the_lender():
    with own_fleet() as (local, fleet, winner, checksum):
        winner.protect()
        eventually(lambda: counters(fleet, "h1")["preloads_held"] == 1, "h1 has preloaded it")
        [sibling] = winner.fork(1, hosts=["h1"])
        sibling["m1"].exec("true").check()
        kill(local, "h0")
        assert sibling["m0"].exec(SUM).check().stdout == checksum
        assert "lost a page" not in (local.dir / "logs/h1.log").read_text()


def test_warming_can_be_switched_off():
    with own_fleet(COPPICE_WARM_HOSTS="0") as (_, fleet, winner, checksum):
        winner.protect()
        eventually(lambda: counters(fleet, "h0")["checkpoints_taken"], "it has been checkpointed")
        assert growth_on_h1(fleet, winner, SUM, checksum)["cuts_borrowed_warm"] == 0
        assert counters(fleet, "h0")["preloads_sent"] == 0


def test_a_parent_that_is_protected_and_paused_is_forked_anywhere_without_a_page_crossing():
    others = ["h1", "h2", "h3"]
    with LocalFleet("2GiB", 4, 1) as local, local.connect() as fleet:
        parent = fleet.create("minimal", host="h0")
        checksum = parent["m0"].exec(f"seq 200000 > /run/hoard; {SUM}").check().stdout
        parent.protect()
        parent.pause()
        eventually(
            lambda: all(counters(fleet, name)["preloads_held"] for name in others), "all have it"
        )
        before = [counters(fleet, name) for name in others]
        group = parent.fork(3, hosts=others)
        assert {result.stdout for result in group.exec(SUM, machine="m0")} == {checksum}
        for name, earlier in zip(others, before):
            grew = {key: value - earlier[key] for key, value in counters(fleet, name).items()}
            assert grew["cuts_borrowed_warm"] == 1
            assert grew["peer_demand_bytes"] == grew["borrow_first_bytes"] == 0

"""Requests for single copies of one parent share a cut, and each still has its own answer."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from typing import Any

import pytest
from outages import kill, paused
from waiting import PATIENCE_S

import coppice
import coppice.aio
from coppice.local import LocalFleet

# Otherwise a full host gains or loses a place as its processes' size changes, or its clusters rest.
FIXED_ROOM = {"COPPICE_PLANT": "budget.fixed_room"}


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    with LocalFleet("4GiB", hosts=2, threads=2, overcommit=100) as local:
        yield local


def at_once(
    local: LocalFleet,
    parent: coppice.Cluster,
    count: int,
    fork: Callable[[coppice.aio.Cluster, int], Awaitable[coppice.aio.Group]],
) -> list[Any]:
    """Each call's group or error. They reach h0 together, since it is frozen as they are sent."""

    async def ask() -> list[Any]:
        async with coppice.aio.connect(local.dir) as fleet:
            handle = await fleet.get(parent.id)
            with paused(local, "h0"):
                calls = (fork(handle, number) for number in range(count))
                outcomes = asyncio.gather(*calls, return_exceptions=True)
                await asyncio.sleep(0.2)
            return await outcomes

    return asyncio.run(ask())


def test_they_share_cuts_and_keep_their_own_labels_and_ids(local, fleet):
    base = fleet.create("minimal", host="h0")
    base["m0"].exec("echo parent > /run/note; systemd-run sh -c 'while :; do :; done'").check()

    def fork(parent, number):
        ttl = 600 if number % 2 else None
        options = {"labels": {"n": str(number)}, "request_id": f"copy-{number}", "ttl": ttl}
        return parent.fork(1, hosts=["h1"], clock="stepped", **options)

    groups = at_once(local, base, 24, fork)
    assert len({(group.cut.moment, group.cut.parent_pause) for group in groups}) <= 8
    for number, [copy] in enumerate(groups):
        assert (copy.labels, copy.host) == ({"n": str(number)}, "h1")
        assert bool(copy._record.expires_us) == bool(number % 2)
    ids = [group[0].id for group in groups]
    assert len(set(ids)) == 24
    assert [group[0].id for group in at_once(local, base, 24, fork)] == ids

    kill(local, "h0", "h1")
    local.up()
    copies = fleet.group(map(fleet.get, ids))
    assert {r.stdout for r in copies.exec("cat /run/note", machine="m0")} == {"parent\n"}


def test_those_with_other_settings_get_them(local, fleet):
    base = fleet.create("minimal", "stepped", host="h0")

    def fork(parent, number):
        return parent.fork(1, paused=number % 3 == 0, reseed=number % 3 == 1)

    ids = [group[0].id for group in at_once(local, base, 18, fork)]
    copies = [fleet.get(id) for id in ids]
    assert [copy.paused for copy in copies] == [True, False, False] * 6
    draws = [
        {copy["m0"].exec("head -c8 /dev/urandom").stdout_bytes for copy in copies[first::3]}
        for first in (1, 2)
    ]
    assert [len(each) for each in draws] == [6, 1]


def test_one_that_is_refused_takes_no_other_along(local, fleet):
    base = fleet.create("minimal", "stepped", host="h0")

    def fork(parent, number):
        return parent.fork(1, labels={"n": "x" * (2000 if number % 4 == 3 else 1)})

    outcomes = at_once(local, base, 16, fork)
    kinds = [coppice.aio.Group] * 3 + [coppice.InvalidRequest]
    assert [type(each) for each in outcomes] == kinds * 4
    assert len(fleet.list()) == 1 + 12


def test_as_many_are_made_as_fit():
    with LocalFleet("2GiB", env=FIXED_ROOM) as local, local.connect() as fleet:
        base = fleet.create("minimal", "stepped")
        while True:
            try:
                base.fork(1)
            except coppice.BudgetExceeded:
                break
        fleet.list()[-5:].prune()
        outcomes = at_once(local, base, 40, lambda parent, _: parent.fork(1))
        refusals = [each for each in outcomes if isinstance(each, coppice.BudgetExceeded)]
        assert len(outcomes) - len(refusals) == 5


def test_on_a_full_fleet_one_parents_copies_are_completed_before_anothers_are_begun():
    async def scenario(local: LocalFleet) -> None:
        async with coppice.aio.connect(local.dir) as fleet:
            parents = await (await fleet.create("minimal", "stepped")).fork(3)
            fillers: list[coppice.aio.Cluster] = []
            with suppress(coppice.BudgetExceeded):
                while True:
                    fillers += await parents[0].fork(1)
            with paused(local, "h0"):
                calls = [asyncio.ensure_future(each.fork(1, wait=600)) for each in [*parents] * 4]
                await asyncio.sleep(0.2)
            while (await fleet.hosts())[0].counters["waiting_forks"] < len(calls):
                await asyncio.sleep(0.05)

            await fleet.group(fillers[:4]).prune()
            served = asyncio.as_completed(calls, timeout=PATIENCE_S)
            first_four = [await next(served) for _ in range(4)]
            assert len({group[0].parent_id for group in first_four}) == 1
            await fleet.group(fillers[4:]).prune()
            for call in served:
                await call

    with LocalFleet("2GiB", env=FIXED_ROOM) as local:
        asyncio.run(scenario(local))

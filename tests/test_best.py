"""`group.best(k)`: losers go early, and exactly the k best are left."""

import asyncio
import math
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

import coppice


@pytest.fixture
def parent(fleet) -> Iterator[coppice.Cluster]:
    with fleet.create("minimal", clock="stepped") as parent:
        yield parent


def left(fleet: coppice.Fleet) -> dict[str, bool]:
    """Each fork that exists, and whether it is protected."""
    return {each.id: each.protected for each in fleet.list() if each.parent_id}


def expected_winners(scores: list[int], k: int) -> list[int]:
    return sorted(range(len(scores)), key=lambda index: (-scores[index], index))[:k]


def test_a_cluster_is_pruned_as_soon_as_k_have_beaten_it(fleet, parent):
    a, b, c, d, e, never_offered = group = parent.fork(6)
    with group.best(2) as best:
        for cluster, score, stays, gone in [
            (b, 5, True, []),
            (c, 7, True, []),
            (d, 1, False, [d]),
            (e, 5, False, [d, e]),  # Level with b, which is earlier in the group.
            (a, 5, True, [b, d, e]),
        ]:
            assert best.offer(cluster, score) == stays
            assert left(fleet) == {each.id: False for each in group if each not in gone}
    assert best.winners == [c, a] and c.protected
    assert left(fleet) == {a.id: True, c.id: True}
    assert best.winners[0]["m0"].exec("true").ok


@pytest.mark.parametrize("k", [0, 1, 3, 100])
def test_many_threads_offer_at_once(fleet, parent, rng, k):
    group = parent.fork(32)
    scores = [rng.randrange(6) for _ in group]
    order = rng.sample(range(len(group)), len(group))
    with group.best(k) as best, ThreadPoolExecutor(len(group)) as threads:
        list(threads.map(lambda index: best.offer(group[index], scores[index]), order))
        assert len(left(fleet)) == min(k, len(group))
    assert best.winners == [group[index] for index in expected_winners(scores, k)]
    assert left(fleet) == {winner.id: True for winner in best.winners}


def test_many_tasks_offer_at_once_and_some_are_cancelled(local, fleet, parent, rng):
    scores = [rng.randrange(6) for _ in range(32)]

    async def step() -> None:
        async with coppice.aio.connect(local.dir) as connected:
            group = await (await connected.get(parent.id)).fork(len(scores))
            async with group.best(2) as best:
                offers = [asyncio.create_task(best.offer(*each)) for each in zip(group, scores)]
                await asyncio.sleep(0)  # Each has begun, and the third is in a request.
                for offer in offers[2::3]:
                    offer.cancel()
                await asyncio.wait(offers)
            assert best.winners == [group[index] for index in expected_winners(scores, 2)]
            assert left(fleet) == {winner.id: True for winner in best.winners}

    asyncio.run(step())


def test_a_lost_cluster_beats_none(fleet, parent):
    lost_leader, lost_before, survivor, lost_at_the_end, loser = group = parent.fork(5)
    with group.best(2) as best:
        best.offer(lost_leader, 9)
        best.offer(survivor, 2)
        group[:2].prune()
        assert best.offer(lost_at_the_end, 1)
        assert not best.offer(lost_before, 8)
        assert not best.offer(loser, 0)
        assert set(left(fleet)) == {survivor.id, lost_at_the_end.id}
        lost_at_the_end.prune()
    assert best.winners == [survivor] and left(fleet) == {survivor.id: True}


def test_an_exception_leaves_only_what_the_caller_protected(fleet, parent):
    group = parent.fork(4)
    fleet.get(group[0].id).protect()
    with pytest.raises(ZeroDivisionError), group.best(1) as best:
        best.offer(group[0], 0)
        best.offer(group[1], 1)
        raise ZeroDivisionError
    assert best.winners == [] and left(fleet) == {group[0].id: True}


def test_a_refused_offer_changes_nothing(fleet, parent):
    a, b = group = parent.fork(2)
    with pytest.raises(coppice.InvalidRequest, match="0 or more"):
        group.best(-1)
    best = group.best(1, protect=False)
    best.offer(a, (1, -math.inf))
    for cluster, score, complaint in [
        (b, math.nan, "cannot be ranked"),
        (b, (2, math.nan), "cannot be ranked"),
        (b, "2", "cannot be ranked"),
        (b, None, "cannot be ranked"),
        (a, 2, "offered before"),
        (parent, 2, "not a cluster of this group"),
    ]:
        with pytest.raises(coppice.InvalidRequest, match=complaint):
            best.offer(cluster, score)
    assert best.offer(a, (1, -math.inf)) and len(left(fleet)) == 2
    assert best.offer(b, (1, -3))
    assert best.close() == [b] and left(fleet) == {b.id: False}
    with pytest.raises(coppice.InvalidRequest, match="has ended"):
        best.offer(a, 3)

"""Clusters that are only kept cost a host's recurring work nothing, and still get all its care."""

from collections.abc import Iterator

import pytest
from outages import kill
from waiting import eventually

import coppice
from coppice.local import LocalFleet

KEPT = 1500  # More than a list takes at once.
RESTING_IN_ROUND = 256


@pytest.fixture(scope="module")
def crowded() -> Iterator[tuple[LocalFleet, coppice.Fleet, list[coppice.Cluster]]]:
    with LocalFleet("16GiB", overcommit=100) as local, local.connect() as fleet:
        base = fleet.create("minimal", paused=True)
        kept = [
            each
            for step in range(KEPT // 500)
            for each in base.fork(500, paused=True, labels={"kind": "kept", "step": str(step)})
        ]
        base.prune()
        yield local, fleet, kept


def counters(fleet: coppice.Fleet) -> dict[str, int]:
    return dict(fleet.hosts()[0].counters)


def await_rest(fleet: coppice.Fleet) -> None:
    eventually(lambda: counters(fleet)["resting_clusters"] == KEPT, "all of them rest")


def test_no_job_goes_through_them_all(crowded):
    _, fleet, _ = crowded
    await_rest(fleet)
    eventually(
        lambda: counters(fleet)["largest_round_clusters"] == RESTING_IN_ROUND, "rounds are small"
    )
    assert counters(fleet)["open_clusters"] == fleet.hosts()[0].cluster_count == KEPT


def test_long_and_short_lists_are_exact_and_oldest_first(crowded):
    _, fleet, kept = crowded
    ids = [each.id for each in kept]
    assert [each.id for each in fleet.list()] == ids
    assert [each.id for each in fleet.list(labels={"kind": "kept"})] == ids
    assert [each.id for each in fleet.list(labels={"kind": "kept", "step": "1"})] == ids[500:1000]
    assert fleet.list(labels={"kind": "kept", "step": "9"}) == []


def test_one_that_rests_runs_is_saved_and_rests_again(crowded):
    _, fleet, kept = crowded
    await_rest(fleet)
    taken = counters(fleet)["checkpoints_taken"]
    kept[0].resume()
    assert kept[0]["m0"].exec("echo awake").check().stdout == "awake\n"
    assert counters(fleet)["resting_clusters"] == KEPT - 1
    kept[0].pause()
    kept[1].protect()
    eventually(lambda: counters(fleet)["checkpoints_taken"] > taken, "it has a checkpoint")
    await_rest(fleet)


def test_a_collection_notes_only_what_has_changed(crowded):
    _, fleet, kept = crowded
    assert fleet.check().problems == []
    before = counters(fleet)["notes_written_bytes"]
    kept[2].label({"seen": "yes"})
    assert fleet.check().problems == []
    assert 0 < counters(fleet)["notes_written_bytes"] - before < before / 100


def test_all_come_back_after_a_crash(crowded):
    local, fleet, kept = crowded
    digest = kept[-1].digest()
    kill(local, "h0")
    local.up()
    await_rest(fleet)
    assert kept[-1].digest() == digest

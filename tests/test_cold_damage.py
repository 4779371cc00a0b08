"""Damage in the object store costs only the clusters that were there when it happened."""

import os
import time
from contextlib import suppress
from pathlib import Path

import pytest
from backups import small_cluster, winners
from cold import await_empty_disks, cold_site, files_in
from waiting import eventually

import coppice


@pytest.fixture
def objects(tmp_path) -> Path:
    return tmp_path / "objects"


def give_long_past(cluster: coppice.Cluster) -> None:
    """Its inputs then need an object of their own."""
    for n in range(8):
        cluster["m0"].write(f"/run/{n}", os.urandom(300))


def test_a_cluster_does_not_go_cold_on_a_damaged_base(objects):
    with cold_site(objects) as (_, fleet):
        with small_cluster(fleet, objects.parent) as original:
            parent = fleet.import_(original, "stepped")  # No replay can make a root's pages again.
        early, late = parent.fork(2)
        for each in early, late:
            each["m0"].write("/run/note", each.id)
        early.protect()
        eventually(lambda: fleet.get(early.id).cold, "the first winner is cold")
        largest = max(files_in(objects), key=lambda path: path.stat().st_size)
        largest.write_bytes(largest.read_bytes()[::-1])
        time.sleep(1)  # For half as long, a host trusts what it has read.

        digest = late.digest()
        late.protect()
        parent.prune()
        await_empty_disks(fleet)
        assert late.digest() == digest


def test_a_cluster_whose_packs_are_lost_can_be_pruned(objects):
    with cold_site(objects) as (local, fleet):
        [kept] = winners(fleet, 1)
        give_long_past(kept)
        await_empty_disks(fleet)
        for path in files_in(objects):
            if not path.name.endswith("index"):
                path.unlink()
        with local.connect(patience=10) as hasty:
            assert hasty.get(kept.id).prune(force=True) == [kept.id]


@pytest.mark.parametrize("parent_is", ["protected", "pruned"])
def test_a_forced_prune_gives_up_no_other_clusters_past(objects, parent_is):
    with cold_site(objects) as (_, fleet):
        parent = small_cluster(fleet, objects.parent)
        give_long_past(parent)
        loser, winner = children = parent.fork(2)
        children.protect()
        parent.protect() if parent_is == "protected" else parent.prune()
        history = list(winner.history())
        await_empty_disks(fleet)

        away = {path: path.read_bytes() for path in files_in(objects)}
        for path in away:
            path.unlink()
        with suppress(coppice.DataLoss):
            loser.prune(force=True)
        for path, content in away.items():
            path.parent.mkdir(exist_ok=True)
            path.write_bytes(content)
        assert list(winner.history()) == history

        await_empty_disks(fleet)
        for path in files_in(objects):
            path.unlink()
        fleet.list().prune(force=True)
        assert not fleet.list()

"""The fleet goes on from a member of etcd that was down while clusters went cold or were pruned."""

import os
from base64 import b64decode
from collections.abc import Iterator
from contextlib import AbstractContextManager
from pathlib import Path

import pytest
from backups import small_cluster
from cold import SOON, await_cold, await_empty_disks, counter
from etcd_members import Members, killed_afterwards
from test_accepted_loss import collect, go_on_from, host_of, save
from waiting import eventually

import coppice


@pytest.fixture
def three(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Members]:
    monkeypatch.setenv("COPPICE_TIMINGS", SOON)
    (tmp_path / "objects").mkdir()
    with killed_afterwards(Members(tmp_path / "fleet")) as members:
        yield members


def host_with_store(three: Members) -> AbstractContextManager[coppice.Fleet]:
    return host_of(three, "h0", f"--objects={three.folder.with_name('objects')}")


def stop_member_0(three: Members) -> None:
    three.answer(0, "put", "key", "")
    three.stop(0)


def write_note(cluster: coppice.Cluster, note: str) -> None:
    """The input is too large for a cold record. If it is retained, it becomes an object."""
    cluster["m0"].exec(f"cat >/run/noise; echo {note} >/run/note", stdin=os.urandom(4000)).check()


def read_notes(fleet: coppice.Fleet) -> dict[str, str]:
    return {each.id: each["m0"].read("/run/note").decode().strip() for each in fleet.list()}


def await_deletions(three: Members, fleet: coppice.Fleet) -> None:
    """Until the store has only what the cold clusters need."""

    def are_done() -> bool:
        listed = three.answer(1, "get", "--prefix", "--keys-only", "coppice/archive/")["kvs"]
        return not {b64decode(it["key"]).split(b"/")[2] for it in listed} & {b"released", b"doomed"}

    eventually(lambda: counter(fleet, "mirrored_clusters") == 0, "pruned ancestors are cold too")
    eventually(are_done, "nothing is left to delete")


def test_each_cluster_is_back_as_it_last_went_cold_or_stays_pruned(
    three: Members, tmp_path: Path
) -> None:
    with host_with_store(three) as fleet:
        with small_cluster(fleet, tmp_path, history=0) as base:
            untouched, warm, changed = base.fork(3, history=0)
            [pruned] = base.fork(1, history=60)
        for cluster in untouched, changed, pruned:
            write_note(cluster, "early")
            cluster.protect()
        await_cold(fleet)
        save(warm, "echo early >/run/note", tmp_path)
        stop_member_0(three)

        [heir] = pruned.fork(1, history=0)
        changed.unprotect()
        for cluster in warm, changed, heir:
            save(cluster, "echo late >/run/note", tmp_path)
        pruned.prune(force=True)
        collect(fleet)  # So no earlier checkpoint is left to go cold, and to be found again.
        fleet.group([warm, changed, heir]).protect()
        await_empty_disks(fleet)
        await_deletions(three, fleet)
    go_on_from(three, 0, "h0")

    expected = {untouched.id: "early", warm.id: "late", changed.id: "late", heir.id: "late"}
    with host_with_store(three) as fleet:
        eventually(lambda: {it.id for it in fleet.list()} == set(expected), "the heir is listed")
        assert read_notes(fleet) == expected
        for cluster in fleet.list():
            write_note(cluster, "again")
            cluster.protect()
        await_cold(fleet)
        eventually(lambda: fleet.check().problems == [], "nothing that was deleted is named")
    with host_with_store(three) as fleet:
        assert read_notes(fleet) == dict.fromkeys(expected, "again")


def test_a_store_that_was_added_in_the_lost_time_is_found_again(
    three: Members, tmp_path: Path
) -> None:
    with host_of(three) as fleet:
        cluster = small_cluster(fleet, tmp_path, history=0)
        save(cluster, "echo early >/run/note", tmp_path)
    stop_member_0(three)
    with host_with_store(three) as fleet:
        save(fleet.get(cluster.id), "echo late >/run/note", tmp_path)
        collect(fleet)
        fleet.get(cluster.id).protect()
        await_empty_disks(fleet)
    go_on_from(three, 0, "h0")
    with host_with_store(three) as fleet:
        assert read_notes(fleet) == {cluster.id: "late"}

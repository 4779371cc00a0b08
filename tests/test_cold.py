"""Unused clusters go to the object store, and any use brings them back as they were."""

import os
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from backups import assert_restores, small_cluster, state_of, winners
from cold import SOON, await_cold, await_empty_disks, cold_site, counter, files_in, unmounted
from command import output
from outages import free_address, kill, log_of, pid_of, running
from s3_server import s3_server
from waiting import eventually

import coppice
from coppice.local import PROGRAM


@pytest.fixture
def objects(tmp_path) -> Path:
    return tmp_path / "objects"


def described(clusters: coppice.Group) -> list[tuple]:
    return [(each.id, dict(each.labels), each.protected, each.generation) for each in clusters]


def tree_of(local) -> list[tuple]:
    return [(each["id"], each.get("parent_id"), each.get("pruned")) for each in local.json("tree")]


def test_a_cold_cluster_comes_back_with_its_state_and_its_past(objects):
    with cold_site(objects, 2) as (local, fleet):
        with fleet.create("minimal", clock="stepped") as base:
            base["m0"].exec("echo inherited > /root/base").check()
            [kept] = base.fork(1)
        kept["m0"].write("/run/large", large := os.urandom(100_000))
        early, early_digest = kept.history().now, kept.digest()
        kept["m0"].exec("rm /run/large; head -c 2M /dev/urandom > /run/hoard").check()
        digest, history = kept.digest(), list(kept.history())
        kept.protect()

        for _ in range(2):  # The second time, nothing but its own holding names its large input.
            await_empty_disks(fleet)
            eventually(lambda: counter(fleet, "mirrored_clusters") == 0, "its parent is cold too")
            assert kept.digest() == digest
            assert list(kept.history()) == history
            with kept.fork(1, at=early)[0] as past:
                assert past.digest() == early_digest
                assert past["m0"].read("/run/large") == large
        await_cold(fleet)
        local.down()
        local.up()
        assert kept["m0"].exec("cat /root/base").check().stdout == "inherited\n"
        assert fleet.check().problems == []


def test_lists_trees_events_and_repeats_are_as_if_nothing_were_cold(objects):
    with cold_site(objects, 2) as (local, fleet):
        base = fleet.create("minimal", clock="stepped")
        with base.fork(1)[0] as start:
            group = start.fork(4, labels={"kind": "kept"}, request_id="the group")
        group[1].label({"best": "yes"})
        [last] = base.fork(1, labels={"kind": "kept"})
        listed, tree = described(fleet.list()), tree_of(local)
        events = fleet.events()
        group.protect()
        await_cold(fleet)
        listed = [(id, labels, id in {each.id for each in group}, n) for id, labels, _, n in listed]

        assert described(fleet.list()) == listed
        assert described(fleet.list(labels={"kind": "kept"})) == listed[1:]
        assert described(fleet.list(labels={"kind": "kept", "best": "yes"})) == [listed[2]]
        assert fleet.list(labels={"kind": "other"}) == []
        assert fleet.get(group[0].id).cold
        assert tree_of(local) == tree
        with pytest.raises(coppice.NotFound):
            fleet.get(start.id)
        assert counter(fleet, "clusters_thawed") == 0

        group[1].label({"best": ""})
        again = start.fork(4, labels={"kind": "kept"}, request_id="the group")
        assert [(each.id, each.protected) for each in again] == [(each.id, True) for each in group]
        await_cold(fleet)
        assert fleet.list(labels={"best": "yes"}) == []
        assert [each.id for each in fleet.list()] == [id for id, *_ in listed]
        last.prune()
        for event in events:
            assert event.kind in ("updated", "pruned") or not event.clusters
            if event.kind == "pruned":
                assert list(event.clusters) == [last.id]
                break
        assert fleet.check().problems == []


def test_a_prune_reaches_cold_descendants_and_empties_the_store(objects):
    with cold_site(objects) as (_, fleet):
        base = fleet.create("minimal", clock="stepped")
        with base.fork(1)[0] as start:
            group = start.fork(3, reseed=True)
        group.exec("head -c 1M /dev/urandom > /run/hoard")
        group.protect()
        digest = group[1].digest()
        await_cold(fleet)
        with pytest.raises(coppice.Error, match="protected"):
            base.prune(recursive=True)

        await_cold(fleet)
        stored = len(files_in(objects))
        assert group[0].prune(force=True, missing_ok=True) == [group[0].id]
        eventually(lambda: len(files_in(objects)) < stored, "its objects go")
        await_cold(fleet)
        assert fleet.check().problems == []
        assert group[1].digest() == digest
        await_cold(fleet)
        pruned = base.prune(force=True, recursive=True)
        assert sorted(pruned) == sorted([base.id, group[1].id, group[2].id])
        assert fleet.list() == []
        fleet.remove_environment("minimal")
        eventually(lambda: files_in(objects) == [], "the store is empty")
        assert fleet.check().problems == []


@pytest.mark.parametrize("hosts", [1, 2])
def test_many_that_go_cold_together_each_come_back_as_themselves(objects, tmp_path, hosts):
    with cold_site(objects, hosts) as (_, fleet):
        with small_cluster(fleet, tmp_path) as base:
            group = base.fork(40, hosts=["h0"])  # More than a host takes in turn.
        group.exec_each([f"echo {each.id} >/run/note" for each in group], "m0")
        digests = list(group.digests())
        group.protect()
        await_empty_disks(fleet)
        assert list(group.digests()) == digests and len(set(digests)) == len(group)


def test_a_backup_has_the_cold_clusters(objects, tmp_path):
    with cold_site(objects) as (local, fleet):
        winners(fleet, 2)
        state = state_of(fleet)
        await_empty_disks(fleet)
        output(local, "backup", tmp_path / "backup")
    assert_restores(tmp_path / "backup", state)


def test_an_archived_environment_is_fetched_and_not_booted(objects):
    with cold_site(objects, 2) as (_, fleet):
        with fleet.create("minimal", paused=True) as first:
            digest = first.digest()
        await_empty_disks(fleet)
        second = fleet.create("minimal", paused=True)
        assert counter(fleet, "objects_fetched") > 0
        fleet.remove_environment("minimal")
        eventually(lambda: files_in(objects) == [], "the store is empty")
        assert fleet.check().problems == []
        assert second.digest() == digest


def test_a_store_that_is_down_or_empty_costs_only_time(objects):
    with cold_site(objects) as (local, fleet):
        [first] = winners(fleet, 1)
        digest = first.digest()
        await_empty_disks(fleet)
        with unmounted(objects):
            with local.connect(patience=1) as hasty, pytest.raises(coppice.Unavailable):
                hasty.get(first.id).digest()
            objects.mkdir()  # As a mount point is.
            with local.connect(patience=1) as hasty, pytest.raises(coppice.Unavailable):
                hasty.get(first.id).digest()
            assert any("lacks this fleet's folder" in each for each in fleet.check().problems)
            assert files_in(objects) == []
        assert first.digest() == digest


def test_wrong_bytes_are_never_used_and_a_lost_object_is_named(objects):
    with cold_site(objects) as (local, fleet):
        [kept] = winners(fleet, 1)
        kept["m0"].write("/run/note", os.urandom(4000))
        digest = kept.digest()
        await_empty_disks(fleet)
        sound = {path: path.read_bytes() for path in files_in(objects)}
        for path, content in sound.items():
            if not path.name.endswith("index"):
                path.write_bytes(content[::-1])
        with local.connect(patience=5) as hasty, pytest.raises(coppice.Unavailable, match="wrong"):
            hasty.get(kept.id).digest()
        for path, content in sound.items():
            path.write_bytes(content)
        assert kept.digest() == digest

        await_empty_disks(fleet)
        for path in files_in(objects):
            path.unlink()
        assert any("Archived object" in each for each in fleet.check().problems)
        with pytest.raises(coppice.DataLoss):
            kept.digest()
        assert kept.prune(force=True) == [kept.id]


def test_two_fleets_in_one_store_share_nothing(objects):
    with cold_site(objects) as (_, fleet), cold_site(objects) as (_, other):
        ours, theirs = (each.create("minimal", paused=True) for each in (fleet, other))
        digest = ours.digest()
        assert theirs.digest() == digest
        ours.protect()
        await_empty_disks(fleet)
        files = files_in(objects)
        theirs.protect()
        await_cold(other)
        theirs.prune(force=True)
        other.remove_environment("minimal")
        eventually(lambda: files_in(objects) == files, "only the other's objects go")
        assert ours.digest() == digest


@pytest.mark.parametrize("point", ["held", "written", "sealed", "frozen", "thawed"])
def test_a_host_may_die_at_any_step(objects, point, long):
    if point != "written" and not long:
        pytest.skip("only with --long")
    with cold_site(objects, COPPICE_TIMINGS="") as (local, fleet):
        [kept] = winners(fleet, 1)
        digest = kept.digest()
        kill(local, "h0")
        # The host may reach that point before `up` has seen it serve, and `up` then fails.
        with suppress(coppice.Error):
            local.up({"COPPICE_TIMINGS": SOON, "COPPICE_CRASH_AT": f"cold.{point}"})
        if point == "thawed":
            await_cold(fleet)
            with local.connect(patience=0) as hasty, pytest.raises(coppice.Unavailable):
                hasty.get(kept.id).digest()
        eventually(lambda: f"at fault point cold.{point}" in log_of(local, "h0"), "it crashes")
        eventually(lambda: not running(pid_of(local, "h0")), "it has ended")
        local.up({"COPPICE_TIMINGS": SOON})
        await_empty_disks(fleet)
        assert kept.digest() == digest
        kept.prune(force=True)
        fleet.remove_environment("minimal")
        eventually(lambda: files_in(objects) == [], "nothing is left in the store")


def test_a_fork_of_a_thawed_cluster_outlasts_a_drain_and_its_hosts_loss(objects):
    with cold_site(objects, 3) as (local, fleet):
        [kept] = winners(fleet, 1)
        await_empty_disks(fleet)
        [fork] = kept.fork(1)
        fork["m0"].exec("echo forked > /run/note").check()
        digest = fork.digest()
        eventually(lambda: counter(fleet, "open_clusters") == 1, "the parent is unloaded")
        output(local, "drain", drained := fleet.get(kept.id).host)
        assert fleet.get(kept.id).host != drained
        output(local, "drain", "--undo", drained)
        kill(local, fleet.get(fork.id).host)
        assert fork.digest() == digest
        local.up()
        assert kept["m0"].exec("cat /root/n").check().stdout == "0\n"
        assert fleet.check().problems == []


def test_clusters_go_to_s3_and_a_wrong_key_is_refused_at_once(tmp_path):
    with s3_server(tmp_path, "lab") as env, cold_site("s3://lab/runs", 1, **env) as (local, fleet):
        [kept] = winners(fleet, 1)
        digest = kept.digest()
        await_empty_disks(fleet)
        assert kept.digest() == digest
        refused = local.run("up", "--objects=s3://lab/other", env={"AWS_SECRET_ACCESS_KEY": "no"})
        assert "s3://lab/other cannot be used" in refused.stderr


def test_a_cold_cluster_stays_its_users_and_counts_against_the_quota(objects, tmp_path):
    with cold_site(objects) as (local, fleet):
        for name in "ada", "bob":
            local.json("user", "add", name, f"--out={tmp_path / name}", "--clusters=1")
        with coppice.connect(tmp_path / "ada") as ada, coppice.connect(tmp_path / "bob") as bob:
            kept = ada.create("minimal", paused=True, labels={"kind": "kept"})
            kept.protect()
            await_cold(fleet)
            assert [each.id for each in ada.list(labels={"kind": "kept"})] == [kept.id]
            assert bob.list() == bob.list(labels={"kind": "kept"}) == []
            with pytest.raises(coppice.PermissionDenied):
                bob.get(kept.id)
            with pytest.raises(coppice.PermissionDenied):
                coppice.Cluster(bob._connection, kept._record).prune(force=True)
            with pytest.raises(coppice.QuotaExceeded):
                ada.create("minimal", paused=True)
            assert counter(fleet, "clusters_thawed") == 0


def test_init_fleet_notes_the_place_for_its_hosts(tmp_path):
    def init(place: str) -> subprocess.CompletedProcess[str]:
        command = [str(PROGRAM), "init-fleet", "--hosts=127.0.0.1:1", f"--objects={place}"]
        return subprocess.run(command, env=env, capture_output=True, text=True)

    env = {"COPPICE_DIR": str(tmp_path / "fleet")}
    assert "whole path" in init("objects").stderr
    assert init("s3://lab/runs").returncode == 0
    host = [str(PROGRAM), "host", f"--dir={tmp_path}/host", f"--listen={free_address()}"]
    started = subprocess.run(host, env=env, capture_output=True, text=True)
    assert "s3://lab/runs needs AWS_ACCESS_KEY_ID" in started.stderr

"""Whatever `backup` calls whole, `restore` restores, and one host's trouble stops neither."""

import hashlib
import itertools
import os
import string
import subprocess
from pathlib import Path

from backups import refusal, restart_with, site, small_cluster, state_of
from cold import await_cold, await_empty_disks, cold_site, files_in
from command import output
from failing_disk import FailingDisk
from test_edited_backups import field
from waiting import PATIENCE_S

import coppice
from coppice.local import PROGRAM
from coppice.v1 import coppice_pb2 as api

MOST_FIELDS_IN_A_REQUEST = 2_097_152


def write_index_of_copies(folder: Path, saved: api.SavedCluster, ids: list[str]) -> None:
    """Backing up so many would take much longer than restoring them does."""
    entries = []
    for id in ids:
        copy = api.SavedCluster()
        copy.CopyFrom(saved)
        copy.cluster.id = id
        copy.node += field(1, id.encode())
        entries.append(field(3, copy.SerializeToString()))
    body = field(2, 1) + b"".join(entries)
    header = f"coppice backup 2 {hashlib.sha256(body).hexdigest()}\n"
    (folder / "index").write_bytes(header.encode() + body)


def save(fleet: coppice.Fleet, cluster: coppice.Cluster) -> api.SavedCluster:
    methods = fleet._connection._channel(fleet.hosts()[0].address).methods
    return methods["Save"](api.SaveRequest(cluster=cluster.id))


def test_a_backup_that_no_one_request_could_hold_is_restored(tmp_path: Path) -> None:
    folder = tmp_path / "backup"
    pairs = itertools.product(string.ascii_lowercase, repeat=2)
    labels = {"".join(pair): "1" for pair in itertools.islice(pairs, 340)}
    count = MOST_FIELDS_IN_A_REQUEST // (3 * len(labels)) + 1
    # Any other id comes after these, and so in the last page.
    ids = [f"{number:012}" for number in range(count)]
    with site() as (local, fleet):
        stranger = small_cluster(fleet, tmp_path, labels=labels)
        stranger.protect()
        digest = stranger.digest()
        output(local, "backup", folder)
        write_index_of_copies(folder, save(fleet, stranger), ids)

        assert f"such as {stranger.id}" in refusal(local, "restore", folder)
        assert len(fleet.list()) == 1
        stranger.prune(force=True)
        assert sorted(local.json("restore", folder)["restored"]) == ids
        last = fleet.get(ids[-1])
        assert (last.digest(), dict(last.labels)) == (digest, labels)

        fleet.get(ids[count // 2]).prune(force=True)
        assert local.json("restore", folder)["restored"] == [ids[count // 2]]


def test_a_restore_goes_on_though_what_it_restored_has_gone_cold(tmp_path: Path) -> None:
    folder = tmp_path / "backup"
    (tmp_path / "objects").mkdir()
    with cold_site(tmp_path / "objects") as (local, fleet):
        with small_cluster(fleet, tmp_path) as base:
            group = base.fork(2, reseed=True)
        group.protect()
        state = state_of(fleet)
        output(local, "backup", folder)
        await_cold(fleet)
        assert "the fleet is not empty" in refusal(local, "restore", folder)

        group.prune(force=True)
        output(local, "restore", folder)
        fleet.get(group[0].id).prune(force=True)
        await_cold(fleet)
        assert local.json("restore", folder)["restored"] == [group[0].id]
        assert state_of(fleet) == state


def test_a_restore_mends_a_cold_cluster_whose_objects_were_lost(tmp_path: Path) -> None:
    folder, objects = tmp_path / "backup", tmp_path / "objects"
    objects.mkdir()
    with cold_site(objects) as (local, fleet):
        cluster = small_cluster(fleet, tmp_path)
        cluster.protect()
        state = state_of(fleet)
        output(local, "backup", folder)
        cluster.prune(force=True)
        output(local, "restore", folder)
        await_empty_disks(fleet)
        for path in files_in(objects):
            path.unlink(missing_ok=True)
        output(local, "environments", "remove", "small")

        stays_warm = {"COPPICE_TIMINGS": "unload_after=3600"}
        local.down()
        local.up(stays_warm)
        assert local.json("restore", folder)["restored"] == [cluster.id]
        local.down()  # It ends the lease on what was sent.
        local.up(stays_warm)
        for _ in range(4):
            fleet.check()  # It collects. It names the lost object until that is written again.
        assert state_of(fleet) == state

        local.down()
        local.up()
        await_empty_disks(fleet)
        assert state_of(fleet) == state


def test_a_restore_passes_over_a_host_that_cannot_read_its_disk(tmp_path: Path) -> None:
    folder, disk = tmp_path / "backup", FailingDisk(tmp_path)
    with site() as (local, fleet):
        cluster = small_cluster(fleet, tmp_path)
        cluster.protect()
        state = state_of(fleet)
        output(local, "backup", folder)
    with site(4, **disk.env) as (local, fleet):
        with disk.failing("read", "error", local.dir / "hosts/h0/store"):
            assert local.json("restore", folder)["restored"] == [cluster.id]
        assert state_of(fleet) == state


def test_a_recovery_that_never_ends_leaves_a_backup_of_the_rest(tmp_path: Path) -> None:
    folder = tmp_path / "backup"
    with site(2) as (local, fleet):
        healthy = small_cluster(fleet, tmp_path, host="h1")
        healthy.protect()
        stuck = fleet.create(tmp_path / "small", clock="stepped", host="h0").fork(6, hosts=["h0"])
        stuck.protect()
        stuck.advance(0.01)  # So that no checkpoint stands for them.
        restart_with(local, "h0", COPPICE_PLANT="recovery.stalls")

        done = subprocess.run(
            [PROGRAM, "backup", f"--dir={local.dir}", folder],
            env={**os.environ, "COPPICE_PLANT": "backup.impatient"},
            capture_output=True,
            text=True,
            timeout=PATIENCE_S,
        )
        assert (
            done.returncode == 1 and "host h0 is still recovering it" in done.stdout + done.stderr
        )
    with site() as (local, _):
        assert healthy.id in local.json("restore", "--salvage", folder)["restored"]

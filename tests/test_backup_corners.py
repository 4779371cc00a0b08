"""Backups beside other clients and failing disks, and exports that were damaged."""

import hashlib
import os
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path

import grpc
import pytest
from backups import refusal, site, small_cluster
from command import output, spawn
from failing_disk import FailingDisk
from waiting import eventually, is_stopped

import coppice
from coppice.fleet_folder import CHANNEL_OPTIONS
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api

BackedUp = tuple[LocalFleet, coppice.Cluster, Path]


@pytest.fixture
def backed_up(tmp_path: Path) -> Iterator[BackedUp]:
    with site() as (local, fleet):
        cluster = small_cluster(fleet, tmp_path)
        cluster.protect()
        output(local, "backup", tmp_path / "backup")
        yield local, cluster, tmp_path / "backup"


def remove_the_mark(folder: Path) -> None:
    header, body = (folder / "index").read_bytes().split(b"\n", 1)
    assert not header.startswith(b"coppice backup 1"), "ee228749 would rewrite it without its notes"
    body += b"\x32\x00"  # Its series is empty.
    header = f"coppice backup 1 {hashlib.sha256(body).hexdigest()}\n".encode()
    (folder / "index").write_bytes(header + body)


def test_an_index_without_a_mark_proves_no_descent(backed_up: BackedUp) -> None:
    local, cluster, folder = backed_up
    local.down()
    monday = shutil.copytree(local.dir, folder.parent / "monday")
    local.up()
    output(local, "exec", cluster.id, "m0", "touch /root/result")
    output(local, "backup", folder)
    remove_the_mark(folder)
    local.down()
    shutil.rmtree(local.dir)
    shutil.move(monday, local.dir)
    local.up()
    output(local, "exec", cluster.id, "m0", "sleep 1")
    [why] = local.json("backup", folder)["held"].values()
    assert cluster.id in why


def test_an_index_without_a_mark_proves_nothing_given_up(backed_up: BackedUp) -> None:
    local, cluster, folder = backed_up
    remove_the_mark(folder)
    cluster.fork(1).protect()
    cluster.prune(force=True)
    assert local.json("backup", "--prune", folder)["held"].keys() == {cluster.id}


def test_a_restore_that_any_client_has_begun_holds_its_clusters(backed_up: BackedUp) -> None:
    local, cluster, folder = backed_up
    cluster.prune(force=True)
    tls = [(local.dir / f"tls/client/{name}.pem").read_bytes() for name in ("ca", "key", "cert")]
    address = (local.dir / "endpoints").read_text().strip()
    with grpc.secure_channel(address, grpc.ssl_channel_credentials(*tls), CHANNEL_OPTIONS) as host:
        host.unary_unary("/coppice.v1.Coppice/PlanRestore")(b"")
    output(local, "protect", local.json("create", folder.parent / "small", "--paused")["id"])
    assert local.json("backup", "--prune", folder)["held"].keys() == {cluster.id}


def test_a_restored_fleet_that_went_back_lacks_what_was_saved_again(backed_up: BackedUp) -> None:
    local, cluster, folder = backed_up
    [retired] = cluster.fork(1)
    retired.protect()
    output(local, "backup", folder)
    output(local, "prune", "--force", retired.id, cluster.id)
    output(local, "restore", folder)
    output(local, "prune", "--force", retired.id)
    local.down()
    monday = shutil.copytree(local.dir, folder.parent / "monday")
    local.up()
    with local.connect() as fleet:
        fleet.get(cluster.id)["m0"].exec("true").check()
    output(local, "backup", folder)
    local.down()
    shutil.rmtree(local.dir)
    shutil.move(monday, local.dir)
    local.up()
    assert "the fleet is not empty" in refusal(local, "restore", "--all", folder)


def test_a_restore_ends_if_its_fleet_goes_back_meanwhile(backed_up: BackedUp) -> None:
    local, cluster, folder = backed_up
    cluster.prune(force=True)
    local.down()
    monday = shutil.copytree(local.dir, folder.parent / "monday")
    local.up()
    env = {**os.environ, "COPPICE_FREEZE_AT": "restore.answered:1"}
    with spawn(local, "restore", "--patience=10m", folder, env=env) as command:
        try:
            eventually(lambda: is_stopped(command.pid), "it has restored the cluster")
            local.down()
            shutil.rmtree(local.dir)
            shutil.move(monday, local.dir)
            local.up()
        finally:
            command.send_signal(signal.SIGCONT)
        command.communicate()
    assert command.returncode == 1
    assert local.json("restore", folder)["restored"] == [cluster.id]


def test_one_restored_cluster_shows_that_a_restore_has_begun(backed_up: BackedUp) -> None:
    """As in a fleet that went back to before the restore, whose client then gave up."""
    local, cluster, folder = backed_up
    [other] = cluster.fork(1)
    other.protect()
    output(local, "backup", folder)
    saved = cluster._connection.call("Save", api.SaveRequest(cluster=other.id), api.SavedCluster)
    output(local, "prune", "--force", other.id, cluster.id)
    request = api.RestoreRequest(saved=saved)
    assert cluster._connection.call("Restore", request, api.RestoreReply).cluster.id
    assert local.json("backup", "--prune", folder)["held"].keys() == {cluster.id}


def test_an_import_believes_no_damaged_list_of_listeners(backed_up: BackedUp) -> None:
    local, cluster, folder = backed_up
    cluster.export(export := folder.parent / "export")
    (export / "cluster.listeners").write_text("0 1\n")
    assert "cluster.listeners is malformed" in refusal(local, "import", export)


def test_newer_labels_outlast_a_restore_over_an_older_backups(backed_up: BackedUp) -> None:
    local, cluster, folder = backed_up
    monday = shutil.copytree(folder, folder.parent / "monday")
    cluster.label({"reward": "earned"})
    output(local, "backup", folder)
    cluster.prune(force=True)
    output(local, "restore", monday)
    assert "the fleet is not empty" in refusal(local, "restore", folder)
    output(local, "backup", folder)
    assert "earned" in output(local, "restore", "--check", "--all", "--json", folder)


def test_doctor_names_a_disk_that_fails_every_write(tmp_path: Path) -> None:
    disk = FailingDisk(tmp_path)
    with site(1, **disk.env) as (local, fleet):
        cluster = small_cluster(fleet, tmp_path)
        cluster["m0"].exec("true").check()
        with disk.failing("write", "error", local.dir / "hosts/h0/store"):
            local.run("export", "--patience=1", cluster.id, tmp_path / "export")
            found = local.run("doctor")
            assert found.returncode != 0 and "h0 failed its last write" in found.stdout
        cluster.export(tmp_path / "export")
        assert "its last write" not in local.run("doctor").stdout

"""Backups beside other clients and failing disks, and exports that were damaged."""

import hashlib
import json
import os
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path

import grpc
import pytest
from backups import flip_a_byte, packs, refusal, site, small_cluster, state_of
from command import output, spawn
from failing_disk import FailingDisk
from outages import connect_to, kill
from outside_server import PORT, OutsideServer
from small_disk import fill_up, on_a_small_disk, store_of
from waiting import PATIENCE_S, eventually, is_stopped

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
    credentials = grpc.ssl_channel_credentials(*tls)
    with grpc.secure_channel(address, credentials, CHANNEL_OPTIONS[:1]) as host:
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


def test_an_older_state_does_not_pass_for_a_held_one(backed_up: BackedUp) -> None:
    local, cluster, folder = backed_up
    [other] = cluster.fork(1)
    other.protect()
    output(local, "backup", folder)
    output(local, "prune", "--force", other.id, cluster.id)
    output(local, "restore", folder)
    output(local, "unprotect", cluster.id)
    local.down()
    monday = shutil.copytree(local.dir, folder.parent / "monday")
    local.up()
    output(local, "exec", cluster.id, "m0", "touch /root/result")
    output(local, "protect", cluster.id)
    output(local, "backup", folder)
    local.down()
    shutil.rmtree(local.dir)
    shutil.move(monday, local.dir)
    local.up()
    assert local.json("backup", "--prune", folder)["held"].keys() == {cluster.id}
    assert cluster.id in refusal(local, "restore", folder)
    assert local.json("backup", "--prune", folder)["held"].keys() == {cluster.id}


def test_a_restore_that_is_run_again_passes_no_lost_cluster(backed_up: BackedUp) -> None:
    def lose_the_store() -> None:
        local.down()
        shutil.rmtree(local.dir / "hosts/h0/store")
        local.up()

    local, cluster, folder = backed_up
    digest = cluster.digest()
    cluster.prune(force=True)
    output(local, "restore", folder)
    lose_the_store()
    assert local.json("restore", folder)["restored"] == [cluster.id]
    assert cluster.digest() == digest
    assert local.json("restore", folder)["present"] == [cluster.id]

    cluster["m0"].exec("touch /root/later").check()
    lose_the_store()
    assert f"cluster {cluster.id} has gone on" in refusal(local, "restore", folder)
    cluster.prune(force=True)
    assert local.json("restore", folder)["restored"] == [cluster.id]
    assert cluster.digest() == digest

    cluster.unprotect()  # So that it gets no checkpoint.
    cluster["m0"].write("/root/large", os.urandom(100_000))
    kill(local, "h0")
    shutil.rmtree(local.dir / "hosts/h0/store")
    local.up()
    for _ in range(2):
        assert f"cluster {cluster.id} has gone on" in refusal(local, "restore", folder)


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


@pytest.mark.parametrize("fleet_has", ["gone back", "only restarted"])
def test_so_it_does_if_that_is_to_a_moment_within_it(backed_up: BackedUp, fleet_has: str) -> None:
    local, cluster, folder = backed_up
    cluster.prune(force=True)
    copy = folder.parent / "copy"
    env = {**os.environ, "COPPICE_FREEZE_AT": "restore.begun:1,restore.answered:1"}
    with spawn(local, "restore", "--patience=10m", folder, env=env) as command:
        try:
            eventually(lambda: is_stopped(command.pid), "it has begun")
            local.down()
            shutil.copytree(local.dir, copy)
            local.up()
            command.send_signal(signal.SIGCONT)
            eventually(lambda: is_stopped(command.pid), "it has restored the cluster")
            local.down()
            if fleet_has == "gone back":
                shutil.rmtree(local.dir)
                shutil.move(copy, local.dir)
            local.up()
        finally:
            command.send_signal(signal.SIGCONT)
        command.communicate()
    is_lost = fleet_has == "gone back"
    assert command.returncode == is_lost
    assert local.json("restore", folder)["restored"] == [cluster.id] * is_lost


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


@pytest.mark.parametrize("damage", ["emptied", "deleted"])
def test_an_import_believes_no_emptied_list_of_listeners(backed_up: BackedUp, damage: str) -> None:
    local, cluster, folder = backed_up
    with OutsideServer() as server, cluster["m0"].expose(PORT, to=server.address):
        cluster.export(export := folder.parent / "export")
    output(local, "import", export, "--paused")
    listeners = export / "cluster.listeners"
    listeners.write_text("") if damage == "emptied" else listeners.unlink()
    assert "cluster.listeners" in refusal(local, "import", export)


def test_a_restore_passes_over_a_full_disk(backed_up: BackedUp) -> None:
    _, cluster, folder = backed_up
    disk = FailingDisk(folder.parent)
    with site(4, **disk.env) as (local, fleet):
        with disk.failing("write", "no room", local.dir / "hosts/h0/store"):
            assert local.json("restore", folder)["restored"] == [cluster.id]
            assert disk.hits > 0
        assert fleet.get(cluster.id).digest() == cluster.digest()


def test_a_restore_says_so_if_too_few_disks_have_room(backed_up: BackedUp) -> None:
    _, cluster, folder = backed_up
    disk = FailingDisk(folder.parent)
    with site(2, **disk.env) as (local, _):
        with disk.failing("write", "no room", local.dir / "hosts/h0/store"):
            assert "DISK_FULL" in local.run("restore", "--json", folder).stdout
        assert local.json("restore", folder)["restored"] == [cluster.id]


def test_a_create_passes_over_a_full_disk(tmp_path: Path) -> None:
    with on_a_small_disk(hosts=4) as local, connect_to(local, "h0", PATIENCE_S) as fleet:
        fill_up(store_of(fleet.hosts()[0]))
        cluster = small_cluster(fleet, tmp_path)
        cluster["m0"].write("/root/file", "kept")
        imported = fleet.import_(cluster.export(tmp_path / "export"), clock="stepped")
        assert imported["m0"].read("/root/file") == b"kept"


@pytest.mark.parametrize("fleet_has", ["lost a result", "lost a cluster", "only restarted"])
def test_a_backup_takes_no_state_on_trust_across_a_restart(
    backed_up: BackedUp, fleet_has: str
) -> None:
    """The fleet's folder is copied after the backup has begun, and before it saves anything."""
    local, cluster, folder = backed_up
    copy = folder.parent / "copy"
    env = {**os.environ, "COPPICE_FREEZE_AT": "backup.begun:1,backup.harvested:1"}
    with spawn(local, "backup", "--json", "--patience=10m", folder, env=env) as command:
        try:
            eventually(lambda: is_stopped(command.pid), "it has begun")
            local.down()
            shutil.copytree(local.dir, copy)
            local.up()
            if fleet_has != "lost a cluster":
                cluster["m0"].exec("touch /root/result").check()
            [winner] = cluster.fork(1)
            winner.protect()
            command.send_signal(signal.SIGCONT)
            eventually(lambda: is_stopped(command.pid), "it has saved")
            cluster["m0"].exec("true").check()
            local.down()
            if fleet_has != "only restarted":
                shutil.rmtree(local.dir)
                shutil.move(copy, local.dir)
            local.up()
        finally:
            command.send_signal(signal.SIGCONT)
        report = json.loads(command.communicate()[0])
    if fleet_has == "lost a result":
        assert command.returncode == 1 and "gone back in time" in report["error"]["message"]
        return
    assert command.returncode == 0
    assert report["held"].keys() == ({winner.id} if fleet_has == "lost a cluster" else set())
    with local.connect() as fleet:
        state = state_of(fleet)
    with site() as (other, fleet):
        output(other, "restore", folder)
        assert state_of(fleet)[cluster.id] == state[cluster.id]
    assert local.json("backup", "--prune", folder)["dropped"] == 0


def test_a_state_that_the_fleet_lost_and_ran_past_during_a_backup_is_held(
    backed_up: BackedUp,
) -> None:
    local, cluster, folder = backed_up
    copy = folder.parent / "copy"
    env = {**os.environ, "COPPICE_FREEZE_AT": "backup.begun:1,backup.harvested:1"}
    with spawn(local, "backup", "--json", "--patience=10m", folder, env=env) as command:
        try:
            eventually(lambda: is_stopped(command.pid), "it has begun")
            local.down()
            shutil.copytree(local.dir, copy)
            local.up()
            output(local, "exec", cluster.id, "m0", "echo lost > /root/result")
            command.send_signal(signal.SIGCONT)
            eventually(lambda: is_stopped(command.pid), "it has saved")
            local.down()
            shutil.rmtree(local.dir)
            shutil.move(copy, local.dir)
            local.up()
            for _ in range(3):
                output(local, "exec", cluster.id, "m0", "sleep 1")
        finally:
            command.send_signal(signal.SIGCONT)
        [(held, why)] = json.loads(command.communicate()[0])["held"].items()
    assert command.returncode == 0 and cluster.id in why
    assert local.json("backup", "--prune", folder)["dropped"] == 0
    with site() as (other, fleet):
        output(other, "restore", "--all", folder)
        assert fleet.get(held)["m0"].read("/root/result") == b"lost\n"
        assert fleet.get(cluster.id)["m0"].exec("test -e /root/result").exit_code == 1


def test_a_blank_copy_does_not_stand_in_for_an_index(backed_up: BackedUp) -> None:
    """A first backup fails, and a client that writes no copy then uses the folder."""
    local, cluster, folder = backed_up
    begun = folder.parent / "begun"
    local.run("backup", begun, env={**os.environ, "COPPICE_CRASH_AT": "backup.copied:1"})
    shutil.copy(begun / "index.copy", folder)
    flip_a_byte(folder / "index")
    before = packs(folder)
    cluster.prune(force=True)
    assert "is damaged" in refusal(local, "backup", folder)
    assert packs(folder) == before
    assert (begun / "index").read_text().startswith("coppice backup 2"), "ee228749 would use it"
    assert "partial" in refusal(local, "restore", begun)
    output(local, "backup", begun)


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

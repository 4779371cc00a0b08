"""`coppice backup` and `restore`, and exports that break off."""

import fcntl
import json
import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from backups import (
    State,
    assert_restores,
    flip_a_byte,
    largest_pack,
    packs,
    refusal,
    restart_with,
    site,
    small_cluster,
    state_of,
    winners,
)
from command import output, spawn
from failing_disk import FailingDisk
from outages import connect_to, kill, paused, pid_of, running
from outside_server import ASK, PORT, OutsideServer
from waiting import eventually, is_stopped

import coppice
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api


@dataclass
class Backup:
    folder: Path
    state: State


@pytest.fixture(scope="module")
def made(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Backup]:
    """A backup of a fleet that has gone."""
    folder = tmp_path_factory.mktemp("made") / "new folder"
    with site(2) as (local, fleet):
        group = winners(fleet, hosts=["h0", "h1"])
        group[2].pause()
        group[0].fork(1, paused=True, reseed=True).protect()
        group[0].fork(1)
        state = state_of(fleet)
        done = local.run("backup", folder)
        assert "Backed up 4 protected clusters" in done.stdout and "of 4 clusters" in done.stderr
        assert state_of(fleet) == state
    yield Backup(folder, state)
    shutil.rmtree(folder)


@pytest.fixture
def backup(made: Backup, tmp_path: Path) -> Backup:
    return Backup(shutil.copytree(made.folder, tmp_path / "copy"), made.state)


def test_restored_clusters_are_the_same_and_outlive_the_host_that_took_them(made: Backup) -> None:
    with site(4) as (local, fleet):
        assert sorted(local.json("restore", made.folder)["restored"]) == sorted(made.state)
        kill(local, "h0")
        assert state_of(fleet) == made.state and len(fleet.list()) == 4
        [cluster] = fleet.list(labels={"rank": "1"})
        copies = cluster.fork(2, hosts=["h2", "h3"])
        assert [each.stdout for each in copies.exec("cat /root/n", machine="m0")] == ["1\n"] * 2
        assert len(set(copies.digests())) == 1
        local.up()
        assert fleet.check().problems == []


def test_a_later_backup_writes_only_what_is_new_and_drops_nothing_unasked(backup: Backup) -> None:
    with site() as (local, fleet):
        output(local, "restore", backup.folder)
        before = packs(backup.folder)
        assert local.json("backup", backup.folder)["copied_bytes"] == 0
        [changed] = fleet.list(labels={"rank": "1"})
        changed["m1"].exec("head -c 1M /dev/urandom > /run/more").check()
        assert 2**20 < local.json("backup", backup.folder)["copied_bytes"] < 3 * 2**20
        after = packs(backup.folder)
        assert sum(after[path] for path in after.keys() - before.keys()) < 4 * 2**20

        state = state_of(fleet)
        changed.prune(force=True)
        assert local.json("backup", backup.folder)["retired"] == 1
        with site() as (other, restored):
            output(other, "restore", backup.folder)
            assert state_of(restored) == state_of(fleet)
            output(other, "restore", "--all", backup.folder)
            assert state_of(restored) == state
        report = local.json("backup", "--prune", backup.folder)
        assert report["dropped"] == 1 and report["bytes"] < sum(after.values()) - 2**20
        assert "has 3 clusters" in output(local, "restore", "--check", backup.folder)


def test_a_backup_that_races_a_trainer_has_one_of_its_winners(tmp_path: Path) -> None:
    with site() as (local, fleet), ThreadPoolExecutor() as pool:
        winner, folder = small_cluster(fleet, tmp_path), tmp_path / "backup"
        winner.protect()
        output(local, "backup", folder)
        raced = pool.submit(lambda: [local.json("backup", "--prune", folder) for _ in range(12)])
        while not raced.done():
            [better] = winner.fork(1)
            better.protect()
            winner.prune(force=True)
            winner = better
        assert all(each["clusters"] and not each["problems"] for each in raced.result())
        winner.prune(force=True)
        assert local.json("restore", "--all", "--salvage", folder)["restored"]


def test_a_page_that_a_hosts_disk_has_damaged_comes_from_another(
    made: Backup, tmp_path: Path
) -> None:
    with site(2, COPPICE_PLANT="host.no_repair_job") as (local, fleet):
        output(local, "restore", made.folder)
        flip_a_byte(largest_pack(local.dir / "hosts" / fleet.list()[0].host))
        output(local, "backup", tmp_path)
        assert "has 4 clusters" in output(local, "restore", "--check", tmp_path)


DAMAGE: dict[str, Callable[[Path], object]] = {
    "a wrong byte": lambda folder: flip_a_byte(largest_pack(folder)),
    "a short pack": lambda folder: os.truncate(largest_pack(folder), 100_000),
    "a missing pack": lambda folder: largest_pack(folder).unlink(),
    "no store": lambda folder: shutil.rmtree(folder / "store"),
    "a wrong index": lambda folder: flip_a_byte(folder / "index"),
    "an empty index": lambda folder: os.truncate(folder / "index", 0),
    "no index": lambda folder: (folder / "index").unlink(),
}


def test_a_damaged_backup_is_refused_before_anything_changes(made: Backup, tmp_path: Path) -> None:
    with site() as (local, fleet):
        for name, spoil in DAMAGE.items():
            folder = shutil.copytree(made.folder, tmp_path / "copy")
            spoil(folder)
            done = local.run("restore", "--json", folder)
            assert done.returncode == 1 and '"DATA_LOSS"' in done.stdout + done.stderr, name
            assert local.run("restore", "--check", folder).returncode == 1, name
            shutil.rmtree(folder)
        assert len(fleet.list()) == 0 and fleet.hosts()[0].store_bytes == 0
        assert "is whole, and has 4 clusters" in output(local, "restore", "--check", made.folder)


def test_a_backup_is_read_from_a_file_system_that_cannot_sync(made: Backup, tmp_path: Path) -> None:
    disk = FailingDisk(tmp_path)
    with site() as (local, fleet), disk.failing("sync", "unsupported", made.folder):
        done = local.run("restore", made.folder, env=disk.env)
        assert done.returncode == 0 and state_of(fleet) == made.state, done.stderr


def test_damage_is_salvaged_and_the_next_backup_mends_it(backup: Backup) -> None:
    with site() as (local, fleet):
        output(local, "restore", backup.folder)
        before = packs(backup.folder)
        [changed] = fleet.list(labels={"rank": "1"})
        changed["m1"].exec("head -c 4M /dev/urandom > /run/more").check()
        output(local, "backup", backup.folder)
        after, state = packs(backup.folder), state_of(fleet)
        flip_a_byte(max(after.keys() - before.keys(), key=after.__getitem__))
        with site() as (other, salvaged):
            report = other.json("restore", "--salvage", backup.folder)
            assert list(report["problems"]) == [changed.id]
            assert state_of(salvaged) == {id: state[id] for id in state.keys() - {changed.id}}
        largest_pack(backup.folder).unlink()
        output(local, "backup", backup.folder)
    assert_restores(backup.folder, state)


def test_what_would_lose_data_is_refused(backup: Backup, tmp_path: Path) -> None:
    with site() as (local, fleet):
        assert "another fleet's backup" in refusal(local, "backup", backup.folder)
        assert "is not a backup" in refusal(local, "backup", fleet.hosts()[0].dir)
        assert "is not a folder that" in refusal(local, "restore", tmp_path / "nothing")
        with open(backup.folder / "backup.lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            for command in "backup", "restore":
                assert "Another backup or restore" in refusal(local, command, backup.folder)
        with fleet.create("minimal", paused=True):
            assert "the fleet is not empty" in refusal(local, "restore", backup.folder)
            assert len(fleet.list()) == 1
        output(local, "restore", backup.folder)
        output(local, "backup", backup.folder)
        fleet.list().prune(force=True)
        assert "no protected cluster" in refusal(local, "backup", backup.folder)


def test_an_original_does_not_pass_for_a_restored_cluster(tmp_path: Path) -> None:
    with site() as (local, fleet):
        root = fleet.create("minimal", clock="stepped")
        root.protect()
        output(local, "backup", tmp_path)
        root["m0"].exec("echo wrecked > /root/f").check()
        assert "the fleet is not empty" in refusal(local, "restore", tmp_path)


def test_a_fleet_goes_back_to_its_own_backup(tmp_path: Path) -> None:
    with site(3) as (local, fleet):
        group = winners(fleet, 2, hosts=["h0", "h1"])
        output(local, "backup", tmp_path)
        state = state_of(fleet)
        for word in "first", "later":
            group.exec(f"echo {word} >> /root/log", machine="m0")
            [copy] = group[0].fork(1, hosts=["h2"])
            assert copy["m0"].read("/root/log") == f"{word}\n".encode()
            fleet.list().prune(force=True)
            output(local, "restore", tmp_path)
            assert state_of(fleet) == state
            group = fleet.list()
        assert fleet.check().problems == []


def test_a_restored_cluster_takes_no_checkpoint_of_the_pruned_one(made: Backup) -> None:
    with site(COPPICE_PLANT="checkpoint.outlast_the_life") as (local, fleet):
        log = local.dir / "logs/h0.log"
        for held, word in enumerate(["abandoned", "confirmed"], 1):
            fleet.list().prune(force=True)
            output(local, "restore", made.folder)
            [cluster] = fleet.list(labels={"rank": "1"})
            cluster["m0"].exec(f"echo {word} >> /root/log").check()
            # The first checkpoint has ended once it is recorded, or the next is held.
            eventually(
                lambda: len(re.findall("holding a|checkpointed", log.read_text())) >= held,
                "a checkpoint is held or recorded",
            )
        restart_with(local, "h0", COPPICE_PLANT="")
        assert cluster["m0"].read("/root/log") == b"confirmed\n"


def test_a_process_of_the_pruned_cluster_is_not_one_of_the_restored(tmp_path: Path) -> None:
    with site() as (local, fleet):
        cluster = small_cluster(fleet, tmp_path)
        cluster.protect()
        saved = cluster["m0"].start("read line; echo saved")
        output(local, "backup", tmp_path / "backup")
        abandoned = cluster["m0"].start("sleep 1; echo abandoned")
        cluster.prune(force=True)
        output(local, "restore", tmp_path / "backup")
        new = cluster["m0"].start("sleep 1; echo new")
        [fork] = cluster.fork(1)
        with pytest.raises(coppice.NotFound):
            abandoned.wait()
        assert new.twin(fork).wait().stdout == new.wait().stdout == "new\n"
        saved.close_stdin()
        assert saved.wait().stdout == "saved\n"


def test_a_process_keeps_its_own_id_through_a_replay_and_a_second_restore(tmp_path: Path) -> None:
    with site() as (local, fleet):
        cluster = small_cluster(fleet, tmp_path)
        cluster.protect()
        output(local, "backup", tmp_path / "first")
        abandoned = cluster["m0"].start("sleep 1; echo abandoned")
        cluster.prune(force=True)
        output(local, "restore", tmp_path / "first")
        new = cluster["m0"].start("sleep 1; echo new")
        os.kill(fleet.hosts()[0].engine_pid, signal.SIGKILL)
        output(local, "backup", tmp_path / "second")
        cluster.prune(force=True)
        output(local, "restore", tmp_path / "second")
        with pytest.raises(coppice.NotFound):
            abandoned.wait()
        assert new.wait().stdout == "new\n"


def test_running_clusters_and_their_processes_carry_on(tmp_path: Path) -> None:
    with site() as (local, fleet):
        live = fleet.create("minimal")
        [idle] = live.fork(1, idle=0.1)
        process = live["m0"].start("while read line; do echo got $line; done")
        live["m1"].write("/run/note", b"confirmed")
        fleet.group([live, idle]).protect()
        eventually(lambda: idle.status().activity.idle, "its clock has stopped")
        stopped_at = idle.status().moment
        output(local, "backup", tmp_path)
    with site() as (local, fleet):
        output(local, "restore", tmp_path)
        assert fleet.get(live.id)["m1"].read("/run/note") == b"confirmed"
        again = process.twin(fleet.get(live.id))
        again._connection = fleet._connection
        again.write(b"this\n")
        again.close_stdin()
        assert again.wait().stdout == "got this\n"
        assert fleet.get(idle.id).status().moment == stopped_at


def test_an_exposed_port_is_closed_by_an_import_and_by_a_restore(tmp_path: Path) -> None:
    with site() as (local, fleet), OutsideServer() as server:
        cluster = small_cluster(fleet, tmp_path)
        cluster.protect()
        with cluster["m0"].expose(PORT, to=server.address):
            cluster.export(tmp_path / "export")
            output(local, "backup", tmp_path / "backup")
        cluster.prune(force=True)
        output(local, "restore", tmp_path / "backup")
        for copy in cluster, fleet.import_(tmp_path / "export", clock="stepped"):
            assert "refused" in copy["m0"].exec([*ASK, ""]).stderr
        assert server.connections == 0


def test_a_small_fleet_takes_them_all_and_pauses_what_it_cannot_run(tmp_path: Path) -> None:
    with LocalFleet("4GiB", 1, 2, overcommit=100) as local, local.connect() as fleet:
        base = fleet.create("minimal", clock="stepped")
        resting, live = base.fork(34), base.fork(8, clock="live")
        fleet.group([*resting, *live]).protect()
        output(local, "backup", tmp_path)
        digest = base.digest()
    with LocalFleet("384MiB", 1, 2) as local, local.connect() as fleet:
        stilled = set(local.json("restore", tmp_path)["paused"])
        assert stilled == {each.id for each in fleet.list() if each.paused}
        assert stilled and stilled <= {each.id for each in live} and len(fleet.list()) == 42
        assert fleet.get(resting[-1].id).digest() == digest


def test_a_backup_that_is_killed_or_finds_no_room_leaves_the_last(
    backup: Backup, tmp_path: Path
) -> None:
    disk = FailingDisk(tmp_path)
    with site() as (local, fleet):
        output(local, "restore", backup.folder)
        output(local, "backup", backup.folder)
        fleet.list(labels={"rank": "0"}).prune(force=True)
        [changed] = fleet.list(labels={"rank": "1"})
        changed["m1"].exec("head -c 4M /dev/urandom > /run/more").check()
        with disk.failing("write", "no room", backup.folder / "store", every=7):
            assert "is full" in refusal(local, "backup", backup.folder, env=disk.env)

        def crash(point: str, folder: Path = backup.folder) -> None:
            done = local.run("backup", folder, env={"COPPICE_CRASH_AT": point})
            assert done.returncode == -signal.SIGKILL, done.stderr

        crash("store.pack_half_written:5", tmp_path / "first")
        assert "is partial" in refusal(local, "restore", tmp_path / "first")
        crash("store.pack_half_written:5")
        crash("backup.copied")
        assert_restores(backup.folder, backup.state)
        # This makes garbage of the packs that were just copied, so that one must be deleted.
        changed["m1"].exec("head -c 4M /dev/urandom 1<> /run/more").check()
        crash("store.collect_deleted")
        assert_restores(backup.folder, state_of(fleet))
        changed["m1"].exec("true").check()
        crash("backup.committed")
        assert_restores(backup.folder, state_of(fleet))


@pytest.mark.parametrize("point", ["backup.saved", "backup.blobs_asked_for:9"])
def test_a_backup_outlives_a_host(point: str, tmp_path: Path) -> None:
    with site(3) as (local, fleet):
        restart_with(local, "h1", COPPICE_CRASH_AT=point)
        winners(fleet, hosts=["h1"])
        state = state_of(fleet)
        output(local, "backup", "--patience=120", tmp_path)
        assert not running(pid_of(local, "h1"))
    assert_restores(tmp_path, state)


def test_a_passing_fault_does_not_make_a_backup_partial(tmp_path: Path) -> None:
    disk, folder = FailingDisk(tmp_path), tmp_path / "backup"
    with site(3) as (local, fleet):
        winners(fleet, 2, hosts=["h1", "h2"])
        output(local, "backup", folder)
        with disk.failing("read", "error", folder / "store/0"):
            refusal(local, "backup", folder, env=disk.env)
        output(local, "restore", "--check", folder)
        kill(local, "h1", "h2")  # The last host waits before it adopts so many hosts' clusters.
        assert len(local.json("backup", "--patience=5", folder)["clusters"]) == 2


def test_a_restore_outlives_a_host(made: Backup) -> None:
    with site(3) as (local, fleet):
        restart_with(local, "h0", COPPICE_CRASH_AT="restore.blobs_written:9")
        output(local, "restore", "--patience=120", made.folder)
        assert not running(pid_of(local, "h0"))
        assert state_of(fleet) == made.state


def test_a_backup_reads_from_the_owner_though_that_is_slow_to_connect(tmp_path: Path) -> None:
    """Another host would have to pass every page on."""
    with site(2, COPPICE_TIMINGS="lease=3600") as (local, fleet):
        restart_with(local, "h0", COPPICE_CRASH_AT="backup.blobs_asked_for")
        small_cluster(fleet, tmp_path, host="h1", paused=True).protect()
        with paused(local, "h1"):
            command = spawn(local, "backup", tmp_path / "backup", stderr=subprocess.PIPE)
            assert b"Saved 0 of 1" in command.stderr.readline()
            time.sleep(0.5)
        command.communicate()
        assert command.returncode == 0 and running(pid_of(local, "h0"))


def test_a_restore_that_failed_goes_on_when_it_is_repeated(made: Backup, tmp_path: Path) -> None:
    disk = FailingDisk(tmp_path)
    with site() as (local, fleet):
        restart_with(local, "h0", COPPICE_CRASH_AT="restore.recorded", **disk.env)
        with disk.failing("write", "no room", Path(fleet.hosts()[0].dir) / "store", every=20):
            assert "space" in refusal(local, "restore", made.folder)
        assert len(fleet.list()) == 0
        refusal(local, "restore", "--patience=1", made.folder)
        local.up()
        report = local.json("restore", made.folder)
        assert report["present"]
        assert sorted(report["present"] + report["restored"]) == sorted(made.state)
        assert state_of(fleet) == made.state and fleet.check().problems == []


def test_clusters_that_are_pruned_meanwhile_are_kept_or_replaced(tmp_path: Path) -> None:
    with site(3, COPPICE_TIMINGS="copy_lease=900") as (local, fleet):
        # One host's clusters are copied while the next one's are saved, and the third's wait.
        first, second, third = (winners(fleet, 1, hosts=[f"h{n}"])[0] for n in range(3))
        state = state_of(fleet)
        env = {**os.environ, "COPPICE_FREEZE_AT": "store.pack_synced:1"}
        with spawn(local, "backup", "--json", tmp_path, env=env) as command:
            try:
                eventually(lambda: is_stopped(command.pid), "it has begun to copy")
                third.fork(1).protect()
                fleet.group([first, third]).prune(force=True)
                for _ in range(2):
                    assert fleet.check().problems == []  # That collects garbage.
            finally:
                command.send_signal(signal.SIGCONT)
            report = json.loads(command.stdout.read())
        del state[third.id]
        state |= state_of(fleet)
        assert report["clusters"] == sorted(state) and len(state) == 3
    assert_restores(tmp_path, state)


def test_a_client_that_knows_one_host_backs_up_the_others_clusters(tmp_path: Path) -> None:
    with site(4) as (local, fleet):
        winners(fleet, 1, hosts=["h0"])
        connect_to(local, "h3").close()
        output(local, "backup", f"--dir={local.dir}/client-of-h3", tmp_path)
        assert "has 1 cluster" in output(local, "restore", "--check", tmp_path)


def test_a_lost_cluster_makes_the_backup_partial(tmp_path: Path) -> None:
    with site() as (local, fleet):
        [sound] = winners(fleet, 1)
        output(local, "backup", tmp_path)
        host = Path(fleet.hosts()[0].dir)
        state, before = state_of(fleet), packs(host)
        [lost] = sound.fork(1, history=0)
        lost["m0"].write("/run/large", os.urandom(4 << 20))
        lost.protect()
        local.down()
        for path, size in packs(host).items():
            if path not in before and size > 1 << 20:
                path.unlink()
        local.up()
        done = local.run("backup", tmp_path)
        assert done.returncode == 1 and lost.id in done.stdout, done.stderr
    with site() as (local, fleet):
        assert lost.id in refusal(local, "restore", tmp_path)
        output(local, "restore", "--salvage", tmp_path)
        assert state_of(fleet) == state


@pytest.mark.parametrize("client", ["command", "python"])
def test_an_export_goes_on_from_where_its_host_crashed(client: str, tmp_path: Path) -> None:
    """No process of the host lives long enough to send it all."""
    with site() as (local, fleet):
        cluster = small_cluster(fleet, tmp_path)
        digest = cluster.digest()
        stream: Any = fleet._connection._channel(fleet.hosts()[0].address).methods["Export"]
        chunks = sum(1 for _ in stream(api.ExportRequest(cluster=cluster.id)))
        env = {"COPPICE_CRASH_AT": f"export.chunk_sent:{chunks * 2 // 5}"}
        restart_with(local, "h0", **env)
        folder, crashes = tmp_path / "export", 0
        with ThreadPoolExecutor() as pool:
            exported: Any = (
                pool.submit(cluster.export, folder)
                if client == "python"
                else pool.submit(output, local, "export", "--patience=120", cluster.id, folder)
            )
            while crashes < 4:
                eventually(lambda: exported.done() or not running(pid_of(local, "h0")), "it ends")
                if exported.done():
                    break
                crashes += 1
                local.run("up", env=env if crashes < 4 else {})
            exported.result()
        assert 2 <= crashes < 4
        assert fleet.import_(folder, clock="stepped").digest() == digest

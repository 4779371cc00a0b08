"""A backup lets go only of what the fleet descends from, or what its operator asks to lose."""

import os
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

import pytest
from backups import (
    assert_restores,
    flip_a_byte,
    packs,
    refusal,
    site,
    small_cluster,
    state_of,
    winners,
)
from command import output, spawn
from waiting import eventually, is_stopped

import coppice
from coppice.local import LocalFleet


def digests_in(folder: Path) -> set[str]:
    with site() as (local, fleet):
        output(local, "restore", "--all", folder)
        return set(fleet.list().digests())


def restore_only(local: LocalFleet, fleet: coppice.Fleet, id: str, *arguments: object) -> None:
    """Leaves the fleet as a restore of three clusters does that is killed after this one."""
    fleet.list().prune(force=True)
    done = local.run("restore", *arguments, env={"COPPICE_CRASH_AT": "restore.answered:3"})
    assert done.returncode == -signal.SIGKILL, done.stderr
    fleet.group([each for each in fleet.list() if each.id != id]).prune(force=True)


def test_what_a_restore_has_yet_to_bring_back_outlasts_scheduled_backups(tmp_path: Path) -> None:
    with site() as (local, fleet):
        first, second, third = winners(fleet)
        output(local, "backup", tmp_path)
        state = state_of(fleet)
        restore_only(local, fleet, first.id, tmp_path)
        first["m0"].exec("echo it has run on > /root/f").check()
        state |= state_of(fleet)
        for _ in range(2):
            report = local.json("backup", "--prune", tmp_path)
            assert report["dropped"] == 0 and report["clusters"] == [first.id]
            assert report["held"].keys() == {second.id, third.id}
        assert local.json("restore", tmp_path)["present"] == [first.id]
        assert state_of(fleet) == state

        third.prune(force=True)
        assert local.json("backup", tmp_path)["retired"] == 1
        restore_only(local, fleet, first.id, "--all", tmp_path)
        assert local.json("backup", "--prune", tmp_path)["dropped"] == 0
        output(local, "restore", "--all", tmp_path)
        assert state_of(fleet) == state

        fleet.group([second, third]).prune(force=True)
        report = local.json("backup", "--prune", tmp_path)
        assert report["dropped"] == 2 and not report["held"]


def test_a_fleet_that_is_emptied_during_a_backup_loses_nothing(tmp_path: Path) -> None:
    with site(3, COPPICE_TIMINGS="copy_lease=900") as (local, fleet):
        # One host's cluster is copied while the next one's is saved, and the third's waits.
        group = winners(fleet, hosts=["h0", "h1", "h2"])
        output(local, "backup", tmp_path)
        group.exec("echo later > /root/f", machine="m0")
        env = {**os.environ, "COPPICE_FREEZE_AT": "store.pack_synced:1"}
        with spawn(local, "backup", "--prune", tmp_path, env=env) as command:
            try:
                eventually(lambda: is_stopped(command.pid), "it has begun to copy")
                group.prune(force=True)
            finally:
                command.send_signal(signal.SIGCONT)
            command.communicate()
        assert set(local.json("restore", tmp_path)["restored"]) == {each.id for each in group}
        assert command.returncode == 1


@pytest.mark.parametrize("way", ["a restore", "a new fleet", "an old copy of the fleet's folder"])
def test_a_newer_state_is_held_when_a_fleet_goes_back(way: str, tmp_path: Path) -> None:
    folder, monday = tmp_path / "backup", tmp_path / "monday"
    with site() as (local, fleet), site() as (new_local, new_fleet):
        [cluster] = winners(fleet, 1)
        output(local, "backup", folder)
        local.down()
        shutil.copytree(local.dir if "copy" in way else folder, monday)
        local.up()
        cluster["m0"].exec("echo Tuesday > /root/f").check()
        tuesday = cluster.digest()
        output(local, "backup", folder)

        if "copy" in way:
            local.down()
            shutil.rmtree(local.dir)
            shutil.move(monday, local.dir)
            local.up()
        else:
            if way == "a new fleet":
                local, fleet = new_local, new_fleet
            fleet.list().prune(force=True)
            output(local, "restore", monday)
        with local.connect() as fleet:
            cluster = fleet.get(cluster.id)
            for _ in range(3):  # It passes Tuesday's instant and count of inputs.
                cluster["m0"].exec("sleep 1").check()
            wednesday = cluster.digest()
        for _ in range(2):
            report = local.json("backup", "--prune", folder)
        assert digests_in(folder) == {tuesday, wednesday}
        [(held, why)] = report["held"].items()
        assert cluster.id in why
        assert "Cannot drop" in refusal(local, "backup", "--drop", cluster.id, folder)
        report = local.json("backup", "--drop", held, folder)
        assert (report["dropped"], report["retired"], report["held"]) == (1, 0, {})


def test_a_copy_of_the_folder_does_not_hide_that_the_fleet_went_back(tmp_path: Path) -> None:
    first, second, monday = (tmp_path / name for name in ("first", "second", "monday"))
    with site() as (local, fleet):
        older = small_cluster(fleet, tmp_path)
        older.protect()
        output(local, "backup", first)
        shutil.copytree(first, second)
        local.down()
        shutil.copytree(local.dir, monday)
        local.up()
        [winner] = older.fork(1)
        winner.protect()
        output(local, "backup", second)

        local.down()
        shutil.rmtree(local.dir)
        shutil.move(monday, local.dir)
        local.up()
        with local.connect() as fleet:
            for step in range(200):  # So that etcd passes the revision of the last backup.
                fleet.get(older.id).label({"step": str(step)})
        output(local, "backup", first)
        report = local.json("backup", "--prune", second)
        assert report["dropped"] == 0 and report["held"].keys() == {winner.id}


def test_a_backup_ends_if_its_fleet_goes_back_meanwhile(tmp_path: Path) -> None:
    folder, monday = tmp_path / "backup", tmp_path / "monday"
    with site() as (local, fleet):
        older = small_cluster(fleet, tmp_path)
        older.protect()
        local.down()
        shutil.copytree(local.dir, monday)
        local.up()
        [winner] = older.fork(1)
        winner.protect()
        output(local, "backup", folder)
        older["m0"].exec("true").check()

        env = {**os.environ, "COPPICE_FREEZE_AT": "store.pack_synced:1"}
        with spawn(local, "backup", "--patience=10m", folder, env=env) as command:
            try:
                eventually(lambda: is_stopped(command.pid), "it has begun to copy")
                local.down()
                shutil.rmtree(local.dir)
                shutil.move(monday, local.dir)
                local.up()
            finally:
                command.send_signal(signal.SIGCONT)
            command.communicate()
        report = local.json("backup", "--prune", folder)
        assert report["dropped"] == 0 and report["held"].keys() == {winner.id}
        assert command.returncode == 1


@pytest.mark.parametrize("reward", ["0.93", ""])
def test_newer_labels_are_held_unless_their_own_backup_was_restored(
    tmp_path: Path, reward: str
) -> None:
    folder, monday = tmp_path / "backup", tmp_path / "monday"
    with site() as (local, fleet):
        cluster = small_cluster(fleet, tmp_path, labels={"reward": "none"})
        cluster.protect()
        output(local, "backup", folder)
        shutil.copytree(folder, monday)
        cluster.prune(force=True)
        output(local, "restore", folder)
        fleet.get(cluster.id).label({"reward": reward})
        assert not local.json("backup", folder)["held"]

        fleet.list().prune(force=True)
        output(local, "restore", monday)
        fleet.get(cluster.id)["m0"].exec("true").check()
        [held] = local.json("backup", "--prune", folder)["held"]
        output(local, "restore", "--all", folder)
        assert fleet.get(held).labels == ({"reward": reward} if reward else {})


def test_a_lost_cluster_that_is_unprotected_keeps_its_last_copy(tmp_path: Path) -> None:
    with site() as (local, fleet):
        _, lost = winners(fleet, 2, history=0)
        digest = lost.digest()
        output(local, "backup", tmp_path)
        host = Path(fleet.hosts()[0].dir)
        before = packs(host)
        lost["m0"].write("/run/large", os.urandom(4 << 20))
        local.down()
        for path, size in packs(host).items():
            if path not in before and size > 1 << 20:
                path.unlink()
        local.up()
        assert local.run("backup", tmp_path).returncode == 1
        lost.unprotect()
        assert local.json("backup", "--prune", tmp_path)["dropped"] == 0
    assert digest in digests_in(tmp_path)


def test_nothing_is_deleted_while_a_pack_is_away(tmp_path: Path) -> None:
    folder = tmp_path / "backup"
    with site() as (local, fleet):
        [base] = winners(fleet, 1)
        output(local, "backup", folder)
        shared = packs(folder)
        [retired] = base.fork(1)
        retired["m0"].exec("head -c 12M /dev/urandom > /run/result").check()
        retired.protect()
        digests = set(fleet.list().digests())
        output(local, "backup", folder)
        retired.prune(force=True)
        output(local, "backup", folder)

        # The last has only the index, and the one before it leads to the others.
        pack = sorted(packs(folder).keys() - shared.keys())[-2]
        pack.rename(tmp_path / "away")
        done = local.run("backup", folder)
        check = local.run("restore", "--check", folder)
        (tmp_path / "away").rename(pack)
        assert digests_in(folder) == digests
        assert done.returncode == 1 and retired.id in done.stdout
        assert check.returncode == 1 and retired.id in check.stderr


def test_the_last_backup_is_salvaged_from_its_packs_alone(tmp_path: Path) -> None:
    with site() as (local, fleet):
        cluster = small_cluster(fleet, tmp_path)
        cluster.protect()
        for note in "first", "last":
            cluster.label({"note": note})
            output(local, "backup", folder := tmp_path / "backup")
        state = state_of(fleet)
        spoils: list[Callable[[Path], None]] = [flip_a_byte, Path.unlink]
        for spoil in spoils:
            fleet.list().prune(force=True)
            spoil(folder / "index")
            spoil(folder / "index.copy")
            assert "--salvage" in refusal(local, "restore", folder)
            output(local, "restore", "--salvage", folder)
            assert state_of(fleet) == state


def test_a_backup_outlasts_its_index(tmp_path: Path) -> None:
    with site() as (local, fleet):
        group = winners(fleet, 2)
        state = state_of(fleet)
        output(local, "backup", tmp_path)
        spoils: list[Callable[[Path], None]] = [Path.unlink, flip_a_byte]
        for spoil in spoils:
            group[1].prune(force=True)
            spoil(tmp_path / "index")
            assert local.json("backup", tmp_path)["retired"] == 1
            spoil(tmp_path / "index")
            fleet.list().prune(force=True)
            output(local, "restore", "--all", "--salvage", tmp_path)
            assert state_of(fleet) == state
            output(local, "backup", tmp_path)

        group[1].prune(force=True)
        (tmp_path / "index.copy").unlink()
        (tmp_path / "index").rename(tmp_path / "away")
        assert "has packs but no index" in refusal(local, "backup", tmp_path)
        (tmp_path / "away").rename(tmp_path / "index")
    assert_restores(tmp_path, state)

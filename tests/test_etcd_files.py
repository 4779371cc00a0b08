"""etcd's folders are deleted or replaced while it runs, and no confirmed write is lost."""

import os
import re
import shutil
import signal
import time
from contextlib import nullcontext, suppress
from pathlib import Path

import pytest
from etcd_members import (
    ONE_MEMBER,
    Members,
    killed_afterwards,
    peer_port_taken,
    put_many,
    replace_folder,
)
from outages import etcd_addresses, etcdctl, kill, log_of, pid_of, running, stopped
from waiting import eventually

import coppice
from coppice.local import LocalFleet


def pids_of_members(local: LocalFleet) -> list[int]:
    return [pid_of(local, each.name) for each in local.dir.glob("etcd/*")]


def back_up(local: LocalFleet, copy: Path) -> None:
    with stopped(*pids_of_members(local)):
        shutil.copytree(local.dir / "etcd", copy, ignore=shutil.ignore_patterns("*.tmp"))


@pytest.mark.parametrize(
    "env, remedy",
    [({}, "up"), ({}, "down"), ({}, "down --force"), (ONE_MEMBER, "down")],
    ids=["up", "down", "down by force", "one member"],
)
def test_nothing_is_confirmed_on_deleted_files_and_what_was_is_saved(tmp_path, env, remedy):
    with LocalFleet("1GiB", threads=1, env=env) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", paused=True)
        back_up(local, tmp_path / "copy")
        cluster.protect()
        with local.connect(patience=0) as impatient:
            same = impatient.get(cluster.id)
            with stopped(*pids_of_members(local)):
                replace_folder(local.dir / "etcd", tmp_path / "copy")
            with pytest.raises(coppice.Unavailable, match="deleted or replaced"):
                same.label({"too": "late"})
        assert "deleted or replaced" in local.run("doctor").stdout
        local.json(*remedy.split())
        local.up()
        local.json("down", "--force")
        local.up()
        assert fleet.get(cluster.id).protected


def test_members_are_found_and_saved_though_their_pid_files_went_back_too(tmp_path):
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", paused=True)
        local.json("down", "--force")
        for part in "etcd", "run":
            shutil.copytree(local.dir / part, tmp_path / part)
        local.up()
        cluster.protect()
        with local.connect(patience=0) as impatient:
            same = impatient.get(cluster.id)
            with stopped(*pids_of_members(local)):
                for part in "run", "etcd":
                    replace_folder(local.dir / part, tmp_path / part)
            with pytest.raises(coppice.Unavailable):
                same.label({"too": "late"})
        local.down()
        local.up()
        assert fleet.get(cluster.id).protected


def test_doctor_does_not_call_a_running_fleet_down_for_its_pid_files(tmp_path):
    with LocalFleet("1GiB", threads=1) as local:
        local.json("down", "--force")
        assert "is down" in local.run("doctor").stdout
        shutil.copytree(local.dir / "run", tmp_path / "run")
        local.up()
        replace_folder(local.dir / "run", tmp_path / "run")
        assert "1 host serving" in local.run("doctor").stdout
        shutil.rmtree(local.dir / "run")
        assert "1 host serving" in local.run("doctor").stdout


def test_up_saves_members_whose_folders_went_back_to_before_their_snapshots(tmp_path):
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        back_up(local, tmp_path / "copy")
        put_many(local.dir, etcd_addresses(local.dir)[0], 6_000)
        cluster = fleet.create("minimal", paused=True)
        with stopped(*pids_of_members(local)):
            replace_folder(local.dir / "etcd", tmp_path / "copy")
        local.up()
        local.json("down", "--force")
        local.up()
        assert [each.id for each in fleet.list()] == [cluster.id]


def holds_a_snapshot(pid: int, member: Path) -> bool:
    latest = max(member.glob("member/snap/*.snap"))
    with suppress(FileNotFoundError):  # It has closed one meanwhile.
        return any(each.samefile(latest) for each in Path(f"/proc/{pid}/fd").iterdir())
    return False


@pytest.mark.parametrize(
    "then", ["they end", "they end with no host", "they are killed", "up", "up with no pid files"]
)
def test_the_deleted_folders_of_members_are_put_back(then):
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        put_many(local.dir, etcd_addresses(local.dir)[0], 6_000)
        cluster = fleet.create("minimal", paused=True)
        keeper = int((local.dir / "run/etcd-keeper").read_text().split()[0])
        for member in local.dir.glob("etcd/*"):
            eventually(lambda: any(member.glob("member/snap/*.snap")), "it has taken a snapshot")
            eventually(lambda: holds_a_snapshot(keeper, member), "the keeper holds that")
        snapshots = set(local.dir.glob("etcd/*/member/snap/*.snap"))
        if then == "they end with no host":
            kill(local, "h0")
        with nullcontext() if then == "they end" else stopped(keeper):
            shutil.rmtree(local.dir / "etcd")
            if then == "up with no pid files":
                shutil.rmtree(local.dir / "run")
            if then == "they are killed":
                kill(local, "etcd0", "etcd1", "etcd2")
        if then.startswith("they end"):
            eventually(lambda: log_of(local, "etcd-keeper").count("been put back") == 3, "they end")
        else:
            local.up()
        assert all(each.exists() for each in snapshots)
        local.json("down", "--force")
        assert not running(keeper)
        local.up()
        assert [each.id for each in fleet.list()] == [cluster.id]


def test_down_puts_back_snapshots_that_alone_were_deleted():
    with LocalFleet("1GiB", threads=1) as local:
        put_many(local.dir, etcd_addresses(local.dir)[0], 6_000)
        keeper = int((local.dir / "run/etcd-keeper").read_text().split()[0])
        for member in local.dir.glob("etcd/*"):
            eventually(lambda: any(member.glob("member/snap/*.snap")), "it has taken a snapshot")
            eventually(lambda: holds_a_snapshot(keeper, member), "the keeper holds that")
        snapshots = {it: it.read_bytes() for it in local.dir.glob("etcd/*/member/snap/*.snap")}
        for each in snapshots:
            each.unlink()
        local.json("down")
        assert {it: it.exists() and it.read_bytes() for it in snapshots} == snapshots
        local.up()


def test_replaced_folders_are_put_back_though_their_members_are_then_killed(tmp_path):
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        back_up(local, tmp_path / "copy")
        cluster = fleet.create("minimal", paused=True)
        keeper = int((local.dir / "run/etcd-keeper").read_text().split()[0])
        put_many(local.dir, etcd_addresses(local.dir)[0], 6_000)
        for member in local.dir.glob("etcd/*"):
            eventually(lambda: any(member.glob("member/snap/*.snap")), "it has taken a snapshot")
            eventually(lambda: holds_a_snapshot(keeper, member), "the keeper holds that")
        with stopped(keeper):
            with stopped(*pids_of_members(local)):
                replace_folder(local.dir / "etcd", tmp_path / "copy")
            kill(local, "etcd0", "etcd1", "etcd2")
        local.up()
        assert [each.id for each in fleet.list()] == [cluster.id]


@pytest.mark.parametrize("replaced", ["subfolders", "files", "databases"])
def test_so_are_files_that_were_replaced_within_those_folders(tmp_path, replaced):
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        back_up(local, tmp_path / "copy")
        cluster = fleet.create("minimal", paused=True)
        keeper = int((local.dir / "run/etcd-keeper").read_text().split()[0])
        eventually(lambda: count_logs_held(keeper) >= 3, "it has found every member")
        pattern = {"subfolders": "*", "files": "*/*", "databases": "snap/db"}[replaced]
        with stopped(*pids_of_members(local)):
            for old in (tmp_path / "copy").glob(f"*/member/{pattern}"):
                path = local.dir / "etcd" / old.relative_to(tmp_path / "copy")
                if old.is_dir():
                    replace_folder(path, old)
                else:
                    path.unlink()  # As rsync and tar do.
                    shutil.copy(old, path)
        time.sleep(1.5)  # The keeper looks ten times a second, and says nothing until they end.
        kill(local, "etcd0", "etcd1", "etcd2")
        local.up()
        assert log_of(local, "etcd-keeper").count("has been put back") == 3
        assert [each.id for each in fleet.list()] == [cluster.id]


def test_a_folder_that_is_deleted_just_after_its_member_has_ended_stays_so():
    with LocalFleet("1GiB", threads=1) as local:
        keeper = int((local.dir / "run/etcd-keeper").read_text().split()[0])
        with stopped(keeper):
            kill(local, "etcd0", "etcd1", "etcd2")
            shutil.rmtree(local.dir / "etcd")
        eventually(lambda: not running(keeper), "the keeper has ended")
        assert not (local.dir / "etcd").exists()


def count_logs_held(pid: int) -> int:
    with suppress(FileNotFoundError):  # It has closed one meanwhile.
        return sum(each.readlink().suffix == ".wal" for each in Path(f"/proc/{pid}/fd").iterdir())
    return 0


def test_up_replaces_a_keeper_whose_pid_file_was_deleted():
    with LocalFleet("1GiB", threads=1) as local:
        keeper = int((local.dir / "run/etcd-keeper").read_text().split()[0])
        eventually(lambda: count_logs_held(keeper) >= 3, "it has found every member")
        shutil.rmtree(local.dir / "run")
        local.up()
        assert not running(keeper)


def test_doctor_notices_that_the_keeper_has_died():
    with LocalFleet("1GiB", threads=1) as local:
        keeper = int((local.dir / "run/etcd-keeper").read_text().split()[0])
        os.kill(keeper, signal.SIGKILL)
        eventually(lambda: not running(keeper), "it has died")
        assert "etcd-keeper is not running" in local.run("doctor").stdout
        local.up()
        assert "etcd-keeper" not in local.run("doctor").stdout


@pytest.mark.parametrize("fault", ["emptied", "deleted"])
def test_a_voter_that_has_lost_its_marks_does_not_pass_for_another_fleets(fault):
    with LocalFleet("1GiB", threads=1) as local:
        members = etcd_addresses(local.dir)
        kill(local, "etcd2")
        with peer_port_taken(members[2]):
            assert local.run("up").returncode != 0  # It is left with no vote or data.
        eventually(lambda: etcdctl(local.dir, members[:2], "put", "key", ""), "it is put")
        local.json("down", "--force")
        for name in "fleet-mark", "data-birth":
            mark = local.dir / "etcd/etcd1" / name
            mark.write_text("") if fault == "emptied" else mark.unlink()
        local.up()
        assert eventually(lambda: etcdctl(local.dir, members, "get", "key"), "it is read")["count"]


def test_up_saves_two_members_of_three_whose_folders_were_deleted():
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        kill(local, "etcd2")
        cluster = fleet.create("minimal", paused=True)
        for name in "etcd0", "etcd1":
            shutil.rmtree(local.dir / "etcd" / name)
        local.up()
        assert [each.id for each in fleet.list()] == [cluster.id]


def test_supervisors_save_two_members_of_three_whose_folders_were_deleted(tmp_path):
    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        three.answer(0, "put", "key", "confirmed")
        marks = [three.folder / f"{i}/fleet-mark" for i in range(3)]
        eventually(lambda: all(it.read_text().endswith(" 1\n") for it in marks), "all are marked")
        with stopped(*(each.pid for each in three.processes.values())):
            for i in 0, 1:
                shutil.rmtree(three.folder / str(i))
        eventually(lambda: three.log.read_text().count("votes and serves") >= 5, "both are back")
        assert three.answer(0, "get", "key")["count"] == 1


def test_writes_go_on_while_only_one_member_of_three_is_on_deleted_files(tmp_path):
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        back_up(local, tmp_path / "copy")
        with stopped(pid := pid_of(local, "etcd0")):
            replace_folder(local.dir / "etcd/etcd0", tmp_path / "copy/etcd0")
        cluster = fleet.create("minimal", paused=True)
        kill(local, "h0")
        local.up()
        assert pid_of(local, "etcd0") != pid
        assert [each.id for each in fleet.list()] == [cluster.id]


def watched(three: Members) -> set[str]:
    """A member says so again if it is restarted, as for another that starts late."""
    return set(re.findall(r"([\d.:]+) votes and serves", three.log.read_text()))


@pytest.mark.parametrize("replaced", ["member/wal", "member/snap", ".", "the pid file too"])
def test_supervisors_save_what_their_members_hold_before_they_restart_them(tmp_path, replaced):
    part = "." if replaced == "the pid file too" else replaced
    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        eventually(lambda: len(watched(three)) == 3, "all are watched")
        for i in range(3):
            three.back_up(i, tmp_path / f"copy{i}")
        three.answer(0, "put", "earlier", "value")
        pids = [three.pid(i) for i in range(3)]
        with stopped(*pids, *(each.pid for each in three.processes.values())):
            for i in range(3):
                replace_folder(three.folder / str(i) / part, tmp_path / f"copy{i}" / part)
                if replaced == "the pid file too":
                    (three.folder / f"{i}/etcd.pid").write_text("1 0 another-boot\n")
        eventually(lambda: three.log.read_text().count("deleted or replaced") == 3, "all notice")
        three.answer(0, "put", "later", "value")
        for i in range(3):
            three.stop(i)
        for i in range(3):
            three.start(i)
        for key in "earlier", "later":
            assert three.answer(0, "get", key).get("count") == 1

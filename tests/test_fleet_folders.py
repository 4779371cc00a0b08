"""Folders that are copied, moved, edited or named alike, and what `down` says of them."""

import json
import os
import shutil
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import PIPE, STDOUT

import pytest
from etcd_members import ONE_MEMBER, Members, killed_afterwards
from failing_disk import FailingDisk
from outages import (
    ETCD,
    connect_to,
    etcd_addresses,
    etcdctl,
    free_address,
    kill,
    log_of,
    pid_of,
    running,
)
from waiting import PATIENCE_S, eventually

from coppice.local import PROGRAM, LocalFleet


def run(folder: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
    env = {**os.environ, "COPPICE_DIR": str(folder)}
    return subprocess.run([str(PROGRAM), *arguments], text=True, capture_output=True, env=env)


def test_up_and_down_in_a_copy_of_a_running_fleet_leave_the_original_alone(tmp_path):
    copy = tmp_path / "copy"
    with LocalFleet("2GiB", threads=1) as local:
        shutil.copytree(local.dir, copy, ignore=shutil.ignore_patterns("hosts", "member"))
        assert f"is a copy of {local.dir}" in run(copy, "up").stderr
        assert run(copy, "down").returncode == 0
        assert running(pid_of(local, "h0")) and running(pid_of(local, "etcd0"))


@pytest.mark.parametrize("how", ["moved", "linked"])
def test_down_finds_a_running_fleet_under_another_path(how):
    with LocalFleet("2GiB", threads=1) as local:
        other, pid = local.dir.with_name(local.dir.name + ".other"), pid_of(local, "h0")
        local.dir.rename(other) if how == "moved" else other.symlink_to(local.dir)
        try:
            assert run(other, "down", "--force").returncode == 0
            assert not running(pid)
        finally:
            other.rename(local.dir) if how == "moved" else other.unlink()


def test_up_and_down_say_that_a_running_fleet_was_moved():
    with LocalFleet("2GiB", threads=1) as local:
        with local.connect() as fleet:
            cluster = fleet.create("minimal", "stepped")
            cluster["m0"].write("/root/note", b"kept")
        other = local.dir.rename(local.dir.with_name(local.dir.name + ".other"))
        try:
            for command in "up", "down":
                refused = run(other, command)
                assert refused.returncode != 0 and f"moved from {local.dir} " in refused.stderr
        finally:
            other.rename(local.dir)
        local.up()
        with local.connect() as fleet:
            assert fleet.get(cluster.id)["m0"].read("/root/note") == b"kept"
        local.json("down")


@pytest.mark.parametrize("way", ["link", "../fleet"])
def test_a_fleet_outlasts_the_way_by_which_its_folder_was_named(tmp_path, way):
    fleet, work = tmp_path / "fleet", tmp_path / "work"
    fleet.mkdir(0o700)
    work.mkdir()
    (work / "link").symlink_to(fleet)
    try:
        assert run(work / way, "up", "--memory=1GiB", "--threads=1").returncode == 0
        shutil.rmtree(work)
        for command in ["up"], ["create", "minimal", "--paused"], ["down"]:
            done = run(fleet, *command)
            assert done.returncode == 0, done.stderr
    finally:
        run(fleet, "down", "--force")


def test_a_supervisor_says_who_stopped_it(tmp_path):
    with killed_afterwards(Members(tmp_path / "fleet")) as members:
        members.stop(0)
        assert members.says(f"Stopped by SIGTERM from process {os.getpid()}.")


def test_init_fleet_refuses_an_address_at_which_no_member_could_run(tmp_path):
    assert "IPv6" in run(tmp_path / "fleet", "init-fleet", "--hosts=[::1]:7000").stderr
    assert not (tmp_path / "fleet").exists()


def test_up_goes_on_though_one_member_of_three_cannot_open_its_database():
    with LocalFleet("1GiB", threads=1) as local:
        eventually(lambda: etcdctl(local.dir, etcd_addresses(local.dir), "put", "key", ""), "a put")
        local.down()
        (local.dir / "etcd/etcd2/member/snap/db").write_bytes(bytes(32768))
        local.up()
        third = etcd_addresses(local.dir)[2:]
        assert eventually(lambda: etcdctl(local.dir, third, "get", "key"), "a read")["count"] == 1


def test_a_host_that_is_named_after_its_folder_does_not_depose_a_namesake(tmp_path):
    def has_tried() -> bool:
        return second.poll() is not None or not running(pid_of(local, "h0"))

    with LocalFleet("2GiB", threads=1) as local:
        command = [str(PROGRAM), "host", f"--dir={tmp_path}/h0", f"--listen={free_address()}"]
        env = {**os.environ, "COPPICE_DIR": str(local.dir)}
        second = subprocess.Popen([*command, "--memory=1GiB"], env=env, stderr=subprocess.PIPE)
        try:
            eventually(has_tried, "one of the two has ended")
        finally:
            second.kill()
        assert b"Give the newer of the two a --name" in second.communicate()[1]
        assert running(pid_of(local, "h0"))

        kill(local, "h0")
        again = subprocess.run(command, env=env, capture_output=True, timeout=PATIENCE_S)
        assert b"has the name 'h0', which this one has from its folder" in again.stderr


def test_a_namesake_that_first_starts_while_a_host_is_down_does_not_get_its_clusters(tmp_path):
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", clock="stepped")
        kill(local, "h0")
        command = [str(PROGRAM), "host", f"--dir={tmp_path}/h0", f"--listen={free_address()}"]
        env = {**os.environ, "COPPICE_DIR": str(local.dir)}
        with subprocess.Popen(
            [*command, "--memory=1GiB"], env=env, stdout=PIPE, stderr=STDOUT, text=True
        ) as second:
            try:
                assert second.stdout
                said = next(line for line in second.stdout if "serves on" in line or "name" in line)
            finally:
                second.kill()
        assert "give this one --name=h0" in said
        local.up()
        cluster["m0"].exec("true").check()


def test_a_namesake_does_not_get_the_name_of_a_host_that_stops_just_after_it_answered(tmp_path):
    def has_asked() -> bool:
        """Twice, since a call is logged before its answer has left."""
        return log_of(local, "h0").count('"method":"Hosts"') >= asked + 2

    with LocalFleet("1GiB", threads=1, env={"COPPICE_LOG": "debug"}) as local:
        local.json("create", "minimal", "--paused")
        asked = log_of(local, "h0").count('"method":"Hosts"')
        command = [str(PROGRAM), "host", f"--dir={tmp_path}/h0", f"--listen={free_address()}"]
        env = {**os.environ, "COPPICE_DIR": str(local.dir)}
        with subprocess.Popen(
            [*command, "--memory=1GiB"], env=env, stdout=PIPE, stderr=STDOUT, text=True
        ) as second:
            try:
                assert second.stdout
                eventually(lambda: second.poll() is not None or has_asked(), "h0 has answered")
                kill(local, "h0")
                said = next(line for line in second.stdout if "serves on" in line or "name" in line)
            finally:
                second.kill()
        assert "Give the newer of the two a --name" in said


def edit_ports(local: LocalFleet, *members: int) -> None:
    saved = json.loads((local.dir / "fleet.json").read_text())
    for i in members:
        saved["etcd"][i]["address"] = free_address()
    (local.dir / "fleet.json").write_text(json.dumps(saved))


def count_members(local: LocalFleet) -> int:
    members = etcd_addresses(local.dir)
    counts = [
        len(eventually(lambda: etcdctl(local.dir, [each], "member", "list"), "it lists")["members"])
        for each in members
    ]
    return min(counts)


@pytest.mark.parametrize("member", [0, 2])
def test_a_member_whose_port_was_edited_leaves_no_dead_voter(member):
    with LocalFleet("1GiB", hosts=2, threads=1) as local:
        kept = local.json("create", "minimal", "--paused")["id"]
        local.down()
        edit_ports(local, member)
        local.up()
        assert count_members(local) == 3
        assert [each["id"] for each in local.json("list")] == [kept]


def test_up_says_which_ports_to_put_back_if_several_were_edited():
    with LocalFleet("1GiB", hosts=2, threads=1) as local:
        local.down()
        before, was = (local.dir / "fleet.json").read_text(), etcd_addresses(local.dir)
        edit_ports(local, 0, 1, 2)
        assert f"etcd1 was at {was[1]}" in local.run("up").stderr
        (local.dir / "fleet.json").write_text(before)
        local.up()


def test_a_fleet_whose_only_member_has_a_new_port_can_grow():
    with LocalFleet("1GiB", threads=1, env=ONE_MEMBER) as local:
        local.down()
        edit_ports(local, 0)
        local.up(env={"COPPICE_PLANT": ""})
        local.down()
        local.json("up")
        assert count_members(local) == 3


def test_a_host_that_ran_while_etcd_grew_does_without_its_first_member():
    with LocalFleet("1GiB", threads=1, env=ONE_MEMBER) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", paused=True)
        local.up(env={"COPPICE_PLANT": ""})
        kill(local, "etcd0")
        cluster.protect()


def test_down_fails_if_etcd_cannot_start_to_record_the_checkpoints():
    with LocalFleet("1GiB", threads=1) as local:
        kill(local, *ETCD)
        with socket.create_server(("127.0.0.1", int(etcd_addresses(local.dir)[0].split(":")[1]))):
            done = local.run("down")
        assert done.returncode == 1 and "etcd did not start" in done.stderr
        assert running(pid_of(local, "h0"))


def test_down_succeeds_with_a_host_that_logs_little():
    with LocalFleet("1GiB", threads=1, env={"COPPICE_LOG": "error"}) as local:
        local.down()


def test_down_fails_if_a_host_dies_while_it_checkpoints(tmp_path):
    disk = FailingDisk(tmp_path)
    with LocalFleet("2GiB", threads=1, env=disk.env) as local, ThreadPoolExecutor() as threads:
        with local.connect() as fleet:
            fleet.create("minimal")["m0"].exec("echo note > /root/note").check()
        with disk.failing("sync", "delay", local.dir / "hosts/h0/store"):
            down = threads.submit(local.run, "down")
            eventually(lambda: "checkpointing every" in log_of(local, "h0"), "it has begun")
            os.kill(pid_of(local, "h0"), signal.SIGKILL)
        assert down.result().returncode == 1 and "h0 did not stop cleanly" in down.result().stderr


@pytest.mark.parametrize("dead", [["h0"], ["h0", *ETCD]], ids=" and ".join)
def test_down_fails_if_a_host_had_died_with_its_clusters(dead):
    with LocalFleet("1GiB", threads=1) as local:
        local.json("create", "minimal", "--paused")
        kill(local, *dead)
        done = local.run("down")
        assert done.returncode == 1 and "h0 had died" in done.stderr
        assert not running(pid_of(local, "etcd0"))
        assert local.json("down") == {"stopped": []}
        local.up()
        local.down()


def test_down_succeeds_if_the_host_that_had_died_owns_nothing():
    with LocalFleet("1GiB", threads=1) as local:
        local.json("prune", local.json("create", "minimal", "--paused")["id"])
        kill(local, "h0")
        local.down()


def test_a_host_stops_cleanly_though_its_clusters_are_pruned_meanwhile(tmp_path):
    disk = FailingDisk(tmp_path)
    with LocalFleet("2GiB", 2, 1, disk.env) as local, connect_to(local, "h1", PATIENCE_S) as fleet:
        group = fleet.create("minimal", clock="stepped", host="h1").fork(6, hosts=["h0"])
        group.exec("echo note >/root/note", "m0")  # More of them than it checkpoints at once.
        with disk.failing("sync", "delay", local.dir / "hosts/h0/store"):
            os.kill(pid_of(local, "h0"), signal.SIGINT)
            eventually(lambda: "checkpointing every" in log_of(local, "h0"), "it has begun")
            group.prune()
        eventually(lambda: not running(pid_of(local, "h0")), "h0 has stopped")
        assert not (local.dir / "hosts/h0/running").exists(), log_of(local, "h0")


def test_a_host_stops_cleanly_though_a_cluster_moves_meanwhile(tmp_path):
    """A stop cancels a move that has rounds left, so this one waits for it after the last."""
    disk = FailingDisk(tmp_path)
    env = disk.env | {"COPPICE_PLANT": "move.await_pause"}
    with LocalFleet("2GiB", 2, 1, env) as local, connect_to(local, "h1", PATIENCE_S) as fleet:
        cluster = fleet.create("minimal", host="h0")
        h0 = pid_of(local, "h0")
        with connect_to(local, "h0") as at_h0, ThreadPoolExecutor() as threads:
            threads.submit(at_h0.get(cluster.id).move, "h1")
            eventually(lambda: "for a pause" in log_of(local, "h0"), "the move is nearly done")
            with disk.failing("sync", "delay", local.dir / "hosts/h0/store"):
                os.kill(h0, signal.SIGINT)
                eventually(lambda: "checkpointing every" in log_of(local, "h0"), "it has begun")
                eventually(lambda: f"moved {cluster.id} to h1" in log_of(local, "h0"), "it moved")
                assert fleet.get(cluster.id).host == "h1"
        eventually(lambda: not running(h0), "h0 has stopped")
        assert not (local.dir / "hosts/h0/running").exists(), log_of(local, "h0")


def test_a_host_does_not_join_another_fleet_with_its_store():
    with LocalFleet("1GiB", threads=1) as own, LocalFleet("1GiB", threads=1) as other:
        own.json("create", "minimal", "--paused")
        own.down()
        kill(other, "h0")
        # Its revisions would pass too, if the other fleet had made more writes.
        (own.dir / "hosts/h0/etcd-revision").unlink()
        command = [str(PROGRAM), "host", f"--dir={own.dir}/hosts/h0", f"--listen={free_address()}"]
        env = {**os.environ, "COPPICE_DIR": str(other.dir)}
        with subprocess.Popen(
            command, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as host:
            assert host.stdout
            said = next(line for line in host.stdout if "serves on" in line or "fleet's" in line)
            host.kill()
        assert "is another fleet's" in said


def test_doctor_names_a_member_that_has_no_vote():
    def has_learner() -> bool:
        etcdctl(local.dir, members, "member", "add", "x", "--learner", f"--peer-urls={url}")
        return url in str(etcdctl(local.dir, members, "member", "list"))

    with LocalFleet("1GiB", threads=1) as local:
        members, url = etcd_addresses(local.dir), f"https://{free_address()}"
        eventually(has_learner, "a member has begun to join")
        assert f"{url} has no vote" in local.run("doctor").stdout


def test_a_backup_from_before_the_fleet_had_an_id_comes_to_the_same_one():
    with LocalFleet("1GiB", threads=1, env=ONE_MEMBER) as local:
        file, members = local.dir / "hosts/h0/fleet-id", etcd_addresses(local.dir)
        first = file.read_text()
        kill(local, "h0")
        eventually(lambda: etcdctl(local.dir, members, "del", "coppice/fleet/id"), "it is deleted")
        file.unlink()
        local.up()
        assert file.read_text() == first


def test_an_empty_host_that_met_such_a_backup_joins_once_the_right_disk_is_back():
    with LocalFleet("1GiB", threads=1) as local:
        file = local.dir / "hosts/h0/fleet-random-id"
        right = file.read_text()
        kill(local, "h0")
        file.write_text(2 * "drawn for the backup\n")
        local.up()
        assert file.read_text() == right

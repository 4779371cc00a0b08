"""An etcd of one member comes back on an old disk, or a write reaches it late."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from threading import Event
from typing import Any

import grpc
import outages
import pytest
from etcd_members import ONE_MEMBER, peer_port_taken, replace_folder
from etcd_relay import EtcdRelay
from outages import (
    Wire,
    command_of,
    connect_to,
    etcd_addresses,
    etcdctl,
    kill,
    log_of,
    pid_of,
    stopped,
)
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet

joined = partial(outages.joined, env=ONE_MEMBER)


@pytest.fixture
def local(request) -> Iterator[LocalFleet]:
    with LocalFleet("2GiB", threads=2, env=getattr(request, "param", ONE_MEMBER)) as local:
        yield local


@pytest.mark.parametrize("local", [ONE_MEMBER, {}], ids=["one member", "all three"], indirect=True)
@pytest.mark.parametrize("host", ["runs on", "restarts"])
def test_a_host_refuses_an_etcd_without_its_commands_until_the_right_one_is_back(
    local, tmp_path, host
):
    disk = local.dir / "etcd"
    members = os.listdir(disk)
    with local.connect() as fleet:
        cluster = fleet.create("minimal", clock="stepped")
        kill(local, *members)
        shutil.copytree(disk, tmp_path / "old")
        local.up()
        cluster["m0"].exec("echo confirmed > /run/note").check()

        kill(local, *members, *["h0"] * (host == "restarts"))
        shutil.copytree(disk, tmp_path / "right")
        replace_folder(disk, tmp_path / "old")
        if host == "restarts":
            for _ in range(3):
                assert "lost writes" in local.run("up").stderr
            local.json("down", "--force")
        else:
            local.run("up")
            eventually(lambda: "lost writes" in log_of(local, "h0"), "h0 has noticed")
            with local.connect(patience=0) as impatient, pytest.raises(coppice.Unavailable):
                impatient.get(cluster.id)["m0"].exec("cat /run/note")
            kill(local, *members)

        replace_folder(disk, tmp_path / "right")
        local.up()
        assert cluster["m0"].exec("cat /run/note").stdout == "confirmed\n"


def test_up_adds_no_member_to_an_old_disk_so_that_the_right_one_can_be_put_back(local, tmp_path):
    disk = local.dir / "etcd/etcd0"
    kept = local.json("create", "minimal", "--paused")["id"]
    kill(local, "etcd0")
    shutil.copytree(disk, tmp_path / "old")
    local.up()
    local.json("protect", kept)
    local.json("down", "--force")
    shutil.copytree(disk, tmp_path / "right")
    replace_folder(disk, tmp_path / "old")
    assert "lost writes" in local.run("up", "--etcd-members=3").stderr

    replace_folder(disk, tmp_path / "right")
    local.up()
    with local.connect() as fleet:
        assert fleet.get(kept).protected


@contextmanager
def started_alone(local: LocalFleet, command: list[str]) -> Iterator[None]:
    """One process of the fleet, where `coppice up` would start them all."""
    process = subprocess.Popen(command, env={**os.environ, "COPPICE_DIR": str(local.dir)})
    try:
        yield
    finally:
        process.kill()
        process.wait()


def test_a_host_that_saw_none_of_the_lost_writes_does_not_serve_the_old_state(local, tmp_path):
    local.json("up", "--hosts=2")
    disk = local.dir / "etcd/etcd0"
    etcd, h1 = command_of(local, "etcd0"), command_of(local, "h1")
    with local.connect() as fleet:
        cluster = fleet.create("minimal", paused=True, host="h0")
        kill(local, "h1")
        with stopped(pid_of(local, "etcd0")):
            shutil.copytree(disk, tmp_path / "old")
        cluster.protect()
        kill(local, "h0", "etcd0")
    peer_port_taken(etcd_addresses(local.dir)[0]).close()  # Its ports are free again.
    replace_folder(disk, tmp_path / "old")

    with started_alone(local, etcd), started_alone(local, h1):
        with suppress(coppice.Unavailable), local.connect(patience=20) as fleet:
            assert fleet.get(cluster.id).protected, "a confirmed protection has gone"


def save_snapshot(local: LocalFleet, tmp_path: Path) -> None:
    tls, [address] = local.dir / "tls/etcd", etcd_addresses(local.dir)
    save = ["etcdctl", f"--cacert={tls}/ca.pem", f"--cert={tls}/cert.pem", f"--key={tls}/key.pem"]
    save += [f"--endpoints={address}", "snapshot", "save", f"{tmp_path}/db"]
    eventually(lambda: subprocess.run(save).returncode == 0, "it is saved")


def restore_snapshot(local: LocalFleet, tmp_path: Path) -> None:
    disk, [address] = local.dir / "etcd/etcd0", etcd_addresses(local.dir)
    peer = f"https://127.0.0.1:{int(address.split(':')[1]) + 1}"
    kill(local, "etcd0")
    restore = ["etcdctl", "snapshot", "restore", f"{tmp_path}/db"]
    restore += [f"--data-dir={disk}.new", "--name=a", f"--initial-cluster=a={peer}"]
    subprocess.run([*restore, f"--initial-advertise-peer-urls={peer}"], check=True)
    replace_folder(disk, disk.with_suffix(".new"))


def restore_with_etcdctl(local: LocalFleet, tmp_path: Path) -> None:
    """From a backup that knows the hosts h0 and x. It leaves them and etcd down."""
    with joined(local, "x"):
        kill(local, "h0")
        save_snapshot(local, tmp_path)
    restore_snapshot(local, tmp_path)


def test_a_host_that_was_paused_during_a_restore_answers_nothing_old(local, tmp_path):
    etcd, [address] = command_of(local, "etcd0"), etcd_addresses(local.dir)
    answers = []

    def ask_until_it_waits() -> None:
        while not has_ended.is_set():
            try:
                answers.append(at_x.get(cluster.id).protected)
            except coppice.Unavailable as error:
                if "Start h0" in str(error):
                    return

    with (
        closing(Wire(address)) as wire,
        joined(local, "x", [wire.address]) as x,
        connect_to(local, "x") as at_x,
        connect_to(local, "h0", PATIENCE_S) as at_h0,
    ):
        cluster = at_h0.create("minimal", paused=True, host="h0")
        at_x.get(cluster.id)
        save_snapshot(local, tmp_path)
        has_ended = Event()
        wire.cut = {"requests", "replies"}
        x.send_signal(signal.SIGSTOP)
        cluster.protect()
        kill(local, "h0")
        restore_snapshot(local, tmp_path)
        peer_port_taken(address).close()
        with started_alone(local, etcd), ThreadPoolExecutor() as threads:
            eventually(lambda: etcdctl(local.dir, [address], "get", "key"), "etcd answers")
            asking = [threads.submit(ask_until_it_waits) for _ in range(4)]
            time.sleep(0.2)  # For the calls to be waiting when it wakes.
            wire.drop_connections()
            wire.cut = set()
            x.send_signal(signal.SIGCONT)
            wait(asking, timeout=5)
            has_ended.set()
    assert False not in answers


def test_hosts_wait_for_each_other_on_a_database_that_etcdctl_has_restored(local, tmp_path):
    restore_with_etcdctl(local, tmp_path)
    before = len(log_of(local, "h0"))
    with ThreadPoolExecutor() as threads:
        up = threads.submit(local.run, "up")
        eventually(lambda: up.done() or "Start x" in log_of(local, "h0")[before:], "h0 decides")
        assert not up.done(), "h0 went on without x"
        assert "until it is checked by x\n" in local.run("doctor").stdout.replace(".\n", "\n")
        kill(local, "h0")


def test_hosts_wait_on_a_restored_database_though_coppice_does_not_start_its_member(
    local, tmp_path
):
    etcd, h0 = command_of(local, "etcd0"), command_of(local, "h0")
    restore_with_etcdctl(local, tmp_path)
    peer_port_taken(etcd_addresses(local.dir)[0]).close()
    with started_alone(local, etcd), subprocess.Popen(
        h0, stdout=subprocess.PIPE, text=True
    ) as host:
        try:
            assert host.stdout
            said = next(line for line in host.stdout if "serves on" in line or "Start x" in line)
            assert "Start x" in said, "h0 went on without x"
            with joined(local, "x"), connect_to(local, "h0", PATIENCE_S) as at_h0:
                assert at_h0.list() == []
        finally:
            host.kill()


def test_hosts_still_wait_once_a_restored_member_has_come_to_the_term_of_its_backup(
    local, tmp_path
):
    etcd, h0 = command_of(local, "etcd0"), command_of(local, "h0")
    kill(local, "etcd0")
    local.up()
    restore_with_etcdctl(local, tmp_path)
    for _ in range(2):
        peer_port_taken(etcd_addresses(local.dir)[0]).close()
        with started_alone(local, etcd), subprocess.Popen(h0, stdout=subprocess.PIPE) as host:
            assert host.stdout
            said = next(line for line in host.stdout if b"serves on" in line or b"Start x" in line)
            host.kill()
        assert b"Start x" in said, "h0 went on without x"


@pytest.mark.parametrize("x", ["is down", "has left a notice"])
def test_up_adds_no_member_while_a_host_from_elsewhere_may_miss_writes(local, x):
    members = etcd_addresses(local.dir)
    with joined(local, "x"):
        local.json("create", "minimal", "--paused", "--on=x")
        kill(local, "h0")
    if x == "has left a notice":
        eventually(lambda: etcdctl(local.dir, members, "put", "coppice/tree/rollback/x", ""), x)
    kill(local, "etcd0")
    why = "Start x" if x == "is down" else "host x has found"
    said = local.run("up", "--etcd-members=3").stderr
    assert "No member was added" in said and why in said
    assert etcd_addresses(local.dir) == members, "x would take the lone member for one of three"


def test_after_the_only_member_restarts_hosts_wait_for_one_that_is_down_unless_told_not_to(local):
    with local.connect() as fleet, local.connect(patience=0) as impatient:

        def says_why() -> bool:
            with pytest.raises(coppice.Unavailable) as reading:
                impatient.get(cluster.id)
            with pytest.raises(coppice.Unavailable) as writing:
                same.label({"without": "x"})
            return "Start x" in str(reading.value) and "Start x" in str(writing.value)

        cluster = fleet.create("minimal", paused=True)
        same = impatient.get(cluster.id)
        etcd = command_of(local, "etcd0")
        for remedy in "x starts", "--trust-disk":
            with joined(local, "x"):
                kill(local, "etcd0")
            peer_port_taken(etcd_addresses(local.dir)[0]).close()
            with started_alone(local, etcd):
                eventually(says_why, "h0 says that it waits for x")
                if remedy == "x starts":
                    with joined(local, "x"):
                        cluster.protect()
            peer_port_taken(etcd_addresses(local.dir)[0]).close()
            local.json("up", "--trust-disk")
            cluster.protect()


@pytest.mark.parametrize("left_bytes", [0, 1])
def test_a_host_whose_note_of_etcds_revision_was_cut_short_serves_no_old_disk(
    local, tmp_path, left_bytes
):
    disk = local.dir / "etcd/etcd0"
    kill(local, "etcd0")
    shutil.copytree(disk, tmp_path / "old")
    local.up()
    local.json("create", "minimal", "--paused")
    kill(local, "etcd0", "h0")
    replace_folder(disk, tmp_path / "old")
    os.truncate(local.dir / "hosts/h0/etcd-revision", left_bytes)
    refused = local.run("up")
    assert refused.returncode != 0 and "etcd-revision is damaged" in refused.stderr


def checks_of(local: LocalFleet, host: str) -> Any:
    """The key by which other hosts wait for this one, in a list, or nothing."""
    key, members = f"coppice/checked/{host}", etcd_addresses(local.dir)
    return eventually(lambda: etcdctl(local.dir, members, "get", key), "etcd answers").get("kvs")


def test_a_host_misses_the_return_of_one_for_which_the_old_disk_does_not_wait(local, tmp_path):
    disk = local.dir / "etcd/etcd0"
    with local.connect() as fleet:
        cluster = fleet.create("minimal", paused=True)
        kill(local, "etcd0")
        shutil.copytree(disk, tmp_path / "old")
        local.up()
        with joined(local, "x"), connect_to(local, "x", PATIENCE_S) as at_x:
            note = local.dir / "hosts/h0/etcd-revision"
            joined_at = checks_of(local, "x")[0]["create_revision"]
            eventually(lambda: int(note.read_text().split()[0]) >= joined_at, "h0 has seen x join")
            kill(local, "h0")
            at_x.get(cluster.id).protect()
    kill(local, "etcd0")
    replace_folder(disk, tmp_path / "old")
    assert "lost writes" in local.run("up").stderr


def test_no_host_joins_whose_writes_nobody_would_miss_on_an_old_disk(local):
    x = [each.replace("=h0", "=x").replace("/h0", "/x") for each in command_of(local, "h0")]
    kill(local, "h0")
    with subprocess.Popen(x, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as host:
        assert host.stdout
        said = next(line for line in host.stdout if "serves on" in line or "cannot join" in line)
        host.kill()
    assert "x cannot join while etcd has one member" in said
    local.up(env={"COPPICE_PLANT": ""})
    with outages.joined(local, "x"):
        local.json("create", "minimal", "--paused", "--on=x")


def test_a_host_whose_folder_began_as_a_copy_of_anothers_waits_for_the_original(local):
    etcd, h0 = command_of(local, "etcd0"), command_of(local, "h0")
    local.json("create", "minimal", "--paused")
    (local.dir / "hosts/x").mkdir()
    shutil.copy(local.dir / "hosts/h0/etcd-revision", local.dir / "hosts/x")
    with joined(local, "x"):
        kill(local, "etcd0", "h0")
    peer_port_taken(etcd_addresses(local.dir)[0]).close()
    x = [each.replace("=h0", "=x").replace("hosts/h0", "hosts/x") for each in h0]
    with started_alone(local, etcd), subprocess.Popen(x, stdout=subprocess.PIPE, text=True) as host:
        assert host.stdout
        said = next(line for line in host.stdout if "serves on" in line or "Start h0" in line)
        host.kill()
    assert "Start h0" in said, "x went on without h0"


def test_a_host_stays_alive_though_a_lease_that_it_gave_up_arrives_late(local):
    def lease() -> int:
        members = etcd_addresses(local.dir)
        found = eventually(lambda: etcdctl(local.dir, members, "get", key), "etcd answers")
        return int(found["kvs"][0]["lease"]) if "kvs" in found else 0

    key = "coppice/tree/alive/x"
    with EtcdRelay(local) as relay, joined(local, "x", [relay.address]) as x:
        with stopped(x.pid):
            eventually(lambda: not lease(), "its lease has lapsed")
            # The key as a put has it: followed by a lease, which no read of it is.
            first = relay.hold(key.encode() + b"\x18", copies=False)
        first.await_arrival()
        eventually(lease, "it has taken another lease")
        with suppress(grpc.RpcError):  # On a slow machine its lease has lapsed too.
            first.deliver()
        # Whichever lease the key has now, none that is left to lapse may keep it.
        if stray := lease():
            etcdctl(local.dir, etcd_addresses(local.dir), "lease", "revoke", f"{stray:x}")
        eventually(lambda: lease() not in (0, stray), "x is alive again")

"""etcd waits rather than loses a write to a strange disk, and erases no log that may hold one."""

import base64
import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest
from etcd_members import (
    ONE_MEMBER,
    Members,
    is_set_aside,
    killed_afterwards,
    put_many,
    replace_folder,
    restore_snapshot,
)
from failing_disk import FailingDisk
from outages import etcd_addresses, etcdctl, kill, stopped
from waiting import eventually

from coppice.local import PROGRAM, LocalFleet


@pytest.fixture
def three(tmp_path) -> Iterator[Members]:
    with killed_afterwards(Members(tmp_path / "fleet")) as members:
        yield members


def test_an_image_from_before_the_first_start_has_no_vote(three, tmp_path):
    """The member may since have voted for one that is paused, and would vote again in that term."""
    three._run("etcd", f"--dir={tmp_path}/image", "--found").wait()
    three.stop(2)
    three.answer(1, "put", "key", "saved")
    three.crash(1)
    replace_folder(three.folder / "1", tmp_path / "image")
    so_far = three.log.stat().st_size
    with stopped(three.pid(0)):
        three.start(1)
        three.start(2)
        began = three.folder / "1/member"
        eventually(lambda: began.exists() or three.says("no data to vote on", so_far), "it decides")
        assert not began.exists()
    assert three.answer(1, "get", "key")["count"] == 1


@pytest.mark.parametrize(
    "founders",
    [
        "this build",
        "earlier builds",
        "earlier builds, and one never upgraded",
        "earlier builds alone",
        pytest.param(
            "earlier builds alone, and no early record",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="that disk could be this fleet's future"
            ),
        ),
    ],
)
def test_a_disk_of_an_earlier_fleet_at_the_same_addresses_is_set_aside(three, tmp_path, founders):
    def found_again() -> None:
        for i in range(3):
            three.crash(i)
            shutil.rmtree(tmp_path / f"old{i}", ignore_errors=True)
            shutil.move(three.folder / str(i), tmp_path / f"old{i}")
            three._run("etcd", f"--dir={three.folder}/{i}", "--found").wait()
            if founders != "this build":
                (three.folder / f"{i}/founder").write_text("")  # They draw no token.
        for i in range(3):
            three.start(i)
        eventually(lambda: all(map(three.serves, range(3))), "all of the new fleet serve")
        eventually(
            lambda: all(
                it.read_text().endswith(" 1\n") for it in three.folder.glob("*/fleet-mark")
            ),
            "each knows that all disks are marked",
        )

    def status():
        return three.answer(0, "endpoint", "status")[0]["Status"]

    def has_had_many_elections() -> bool:
        ids = [three.answer(i, "get", "key")["header"]["member_id"] for i in range(3)]
        if (leader := status().get("leader")) in ids:
            three.ask(ids.index(leader), "move-leader", f"{ids[ids.index(leader) - 1]:x}")
        return bool(status()["raftTerm"] >= 10)

    def unmark_databases() -> None:
        eventually(lambda: all(it.read_text().endswith(" 1\n") for it in marks), "all are marked")
        three.answer(0, "del", "--prefix", "coppice/fleet/")
        for words in "the first commit", "the next commit":
            three.answer(0, "put", "stored", words)
            for file in three.folder.glob("*/member/snap/db"):
                eventually(lambda: words.encode() in file.read_bytes(), "it is stored")

    marks = [three.folder / f"{i}/fleet-mark" for i in range(3)]
    if founders != "this build":
        found_again()
    three.answer(1, "put", "earlier", "of the earlier fleet")
    eventually(has_had_many_elections, "its logs would outrank a new fleet's")
    if "alone" in founders:  # Member 1 is sent a database, so its log begins late.
        if "no early record" in founders:
            three.answer(0, "del", "earlier")
        put_many(three.folder, three.addresses[0], 11_000)
        revision = three.answer(0, "get", "key")["header"]["revision"]
        with suppress(ValueError):  # It prints no JSON.
            three.answer(0, "compact", str(revision))
        three.stop(1)
        three.start(1)
        three.answer(1, "get", "key")
        unmark_databases()
    found_again()
    three.answer(0, "put", "key", "saved")
    if "alone" in founders:
        unmark_databases()
    eventually(lambda: all(map(three.serves, range(3))), "all of the new fleet serve")
    if "never upgraded" in founders:
        (tmp_path / "old1/fleet-mark").unlink(missing_ok=True)

    for i in range(3):
        three.crash(i)
    replace_folder(three.folder / "1", tmp_path / "old1")
    for mark in marks if "alone" in founders else ():
        mark.unlink()
    for i in range(3):
        three.start(i)
    if "alone" in founders:
        eventually(lambda: three.says("are of two histories") or three.serves(0), "they decide")
    if "alone" in founders and three.says("are of two histories"):
        three.stop(1)
        replace_folder(three.folder / "1", None)
        three.start(1)
    for i in range(3):
        assert three.answer(i, "get", "key").get("count") == 1
    assert "alone" in founders or is_set_aside(three.folder / "1", "of the earlier fleet")


def test_a_member_that_four_went_on_without_keeps_the_writes_that_they_lack(tmp_path):
    """That takes two old disks that do not look it, and an operator who has chosen not to wait."""
    with killed_afterwards(Members(tmp_path / "fleet", "", 5, "--resume-without-one")) as five:
        for i in 0, 1:
            five.answer(i, "put", "key", "old")
            five.back_up(i, tmp_path / f"old{i}")
        five.crash(2)
        five.crash(3)
        five.answer(4, "put", "key", "on one disk alone")
        for i in 0, 1, 4:
            five.crash(i)
        for i in 0, 1:
            restore_snapshot(five.folder / str(i), tmp_path / f"old{i}")
        for i in range(4):
            five.start(i)
        five.answer(0, "put", "later", "")
        five.start(4)
        five.answer(4, "get", "key")
        assert is_set_aside(five.folder / "4", "on one disk alone")
        assert five.says("set-aside-1 is set aside")
        eventually(
            lambda: "4/set-aside-1, which may hold writes" in five.doctor(), "doctor says so"
        )


def flip_a_bit(folder: Path, marker: str) -> None:
    [log] = folder.glob("member/wal/*.wal")
    with log.open("r+b") as file:
        file.seek(file.read(1 << 20).index(marker.encode()))
        file.write(bytes([ord(marker[0]) ^ 1]))


def test_the_others_wait_for_a_member_whose_log_is_damaged(three, tmp_path):
    """Member 0 misses a write, 1 forgets it, and 2 has it behind a record that is damaged."""
    three.answer(2, "put", "earlier", "marker")
    three.answer(1, "get", "earlier")
    three.back_up(1, tmp_path / "old")
    three.stop(0)
    three.answer(2, "put", "key", "saved")
    three.stop(1)
    three.stop(2)
    replace_folder(three.folder / "1", tmp_path / "old")
    shutil.copytree(three.folder / "2", tmp_path / "sound")
    flip_a_bit(three.folder / "2", "marker")
    for i in range(3):
        three.start(i)
    eventually(lambda: three.serves(0) or three.says(f"{three.addresses[2]} says:"), "they decide")
    assert not three.serves_within(0, seconds=5)
    assert three.says("is damaged at byte")

    three.stop(2)
    replace_folder(three.folder / "2", tmp_path / "sound")
    three.start(2)
    assert three.answer(0, "get", "key")["count"] == 1


def test_a_damaged_log_holds_up_no_quorum_if_another_has_all_of_it(three):
    three.answer(2, "put", "earlier", "marker")
    three.answer(2, "put", "key", "saved")
    three.crash(2)
    three.answer(0, "put", "later", "")
    three.cut_power()
    flip_a_bit(three.folder / "2", "marker")
    for i in range(3):
        three.start(i)
    assert three.answer(2, "get", "key")["count"] == 1
    assert is_set_aside(three.folder / "2", "saved")


def test_two_damaged_logs_of_five_hold_up_no_quorum(tmp_path):
    with killed_afterwards(Members(tmp_path / "fleet", "", 5)) as five:
        five.answer(0, "put", "earlier", "marker")
        for i in 3, 4:
            five.answer(i, "put", "key", "saved")
            five.crash(i)
        five.answer(0, "put", "later", "")
        five.cut_power()
        for i in 3, 4:
            flip_a_bit(five.folder / str(i), "marker")
        for i in range(5):
            five.start(i)
        for i in 3, 4:
            assert five.answer(i, "get", "key")["count"] == 1
            assert is_set_aside(five.folder / str(i), "saved")


def test_up_does_without_two_damaged_logs_of_five():
    with LocalFleet("1GiB", threads=1) as local:
        local.json("up", "--etcd-members=5")
        members = etcd_addresses(local.dir)
        eventually(lambda: etcdctl(local.dir, members, "put", "earlier", "marker"), "it is put")
        for i in 3, 4:
            eventually(lambda: etcdctl(local.dir, [members[i]], "put", "key", ""), "it has that")
            kill(local, f"etcd{i}")
        eventually(lambda: etcdctl(local.dir, members[:3], "put", "later", ""), "the rest go on")
        local.json("down", "--force")
        for i in 3, 4:
            flip_a_bit(local.dir / f"etcd/etcd{i}", "marker")
        local.up()
        assert all(is_set_aside(local.dir / f"etcd/etcd{i}", "earlier") for i in (3, 4))


def test_up_does_without_a_damaged_log_if_another_has_all_of_it():
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        fleet.create("minimal", paused=True, labels={"name": "marker"})
        kill(local, "h0")
        last = etcd_addresses(local.dir)[2:]
        leases = "get", "--prefix", "coppice/tree/alive/"
        eventually(lambda: "kvs" not in (etcdctl(local.dir, last, *leases) or ["kvs"]), "it lapses")
        eventually(lambda: etcdctl(local.dir, last, "put", "key", ""), "it is put")
        local.json("down", "--force")
        flip_a_bit(local.dir / "etcd/etcd2", "marker")
        local.up()
        assert [each.labels for each in fleet.list()] == [{"name": "marker"}]


def test_members_whose_disks_were_swapped_wait_until_each_has_its_own(three):
    def swap() -> None:
        for old, new in ("1", "aside"), ("2", "1"), ("aside", "2"):
            (three.folder / old).rename(three.folder / new)

    three.answer(0, "put", "key", "saved")
    for i in range(3):
        three.crash(i)
    swap()
    for i in range(3):
        three.start(i)
    why = f"has the data of the member at {three.addresses[2]}"
    eventually(lambda: three.says(why) or three.serves(1), "member 1 decides")
    assert three.says(why), "it votes as member 2"
    three.stop(1)
    three.stop(2)
    swap()
    three.start(1)
    three.start(2)
    assert three.answer(1, "get", "key")["count"] == 1


def test_a_member_with_a_copy_of_anothers_disk_rejoins_as_if_it_had_none():
    with LocalFleet("1GiB", hosts=2, threads=1) as local:
        kept = local.json("create", "minimal", "--paused")["id"]
        local.json("down", "--force")
        replace_folder(local.dir / "etcd/etcd2", local.dir / "etcd/etcd1")
        local.up()
        assert "another member's" in (local.dir / "etcd/etcd2/set-aside-1/README").read_text()
        assert [each["id"] for each in local.json("list")] == [kept]


def test_a_member_whose_log_is_damaged_sets_it_aside_and_rejoins_a_quorum(three):
    three.answer(2, "put", "earlier", "marker")
    three.answer(2, "put", "key", "saved")
    three.stop(2)
    flip_a_bit(three.folder / "2", "marker")
    three.start(2)
    assert three.answer(2, "get", "key")["count"] == 1
    assert is_set_aside(three.folder / "2", "saved")


def await_in_database(member: Path) -> None:
    eventually(lambda: b"marker" in (member / "member/snap/db").read_bytes(), "etcd has stored it")


def damage_database(member: Path) -> None:
    """One bit of a record, and of any copies of it in free pages."""
    database = member / "member/snap/db"
    database.write_bytes(database.read_bytes().replace(b"marker", b"marjer"))


def is_whole(records) -> bool:
    texts = [base64.b64decode(it["key"]) + base64.b64decode(it.get("value", "")) for it in records]
    return any(b"marker" in it for it in texts) and not any(b"marjer" in it for it in texts)


@pytest.mark.parametrize("place", ["a record with a checksum", "a key with none"])
def test_up_replaces_a_damaged_database(place):
    with LocalFleet("1GiB", hosts=2, threads=1) as local:
        addresses = etcd_addresses(local.dir)
        if place == "a key with none":
            eventually(lambda: etcdctl(local.dir, addresses, "put", "marker", ""), "it is put")
        else:
            with local.connect() as fleet:
                fleet.create("minimal", paused=True, labels={"name": "marker"})
        for victim in local.dir.glob("etcd/*"):  # One of the three rejoins in any case.
            await_in_database(victim)
            local.down()
            damage_database(victim)
            local.up()
            for address in addresses:
                found = eventually(
                    lambda: etcdctl(local.dir, [address], "get", "--prefix", ""), "it answers"
                )
                assert is_whole(found["kvs"])


def test_a_damaged_record_of_the_only_member_is_reported_and_not_served():
    with LocalFleet("1GiB", threads=1, env=ONE_MEMBER) as local:
        with local.connect() as fleet:
            cluster = fleet.create("minimal", paused=True, labels={"name": "marker"})
        await_in_database(local.dir / "etcd/etcd0")
        local.down()
        damage_database(local.dir / "etcd/etcd0")
        assert f"damaged, at the record coppice/tree/node/{cluster.id}" in local.run("up").stderr
        assert "No member was added" in local.run("up", env={"COPPICE_PLANT": ""}).stderr


def stored_value(local: LocalFleet, key: str) -> bytes:
    found = eventually(
        lambda: etcdctl(local.dir, etcd_addresses(local.dir), "get", key), "etcd answers"
    )
    return base64.b64decode(found["kvs"][0]["value"])


def write_as_an_earlier_build(local: LocalFleet, key: str) -> None:
    tls, [address] = local.dir / "tls/etcd", etcd_addresses(local.dir)
    options = [f"--cacert={tls}/ca.pem", f"--cert={tls}/cert.pem", f"--key={tls}/key.pem"]
    put = ["etcdctl", *options, f"--endpoints={address}", "--command-timeout=120s", "put", key]
    subprocess.run(put, input=stored_value(local, key)[12:], check=True)


@pytest.mark.parametrize(
    "since",
    [
        "no host has run",
        "a host has run, and the log is gone",
        pytest.param(
            "no host has run, and the log is gone",
            marks=pytest.mark.xfail(
                reason="damage from before the upgrade is served if nothing has a second copy",
                raises=AssertionError,
                strict=True,
            ),
        ),
    ],
)
def test_a_damaged_record_of_an_earlier_build_on_the_only_member_is_not_served(since):
    with LocalFleet("1GiB", threads=1, env=ONE_MEMBER) as local:
        with local.connect() as fleet:
            cluster = fleet.create("minimal", paused=True, labels={"name": "marker"})
        kill(local, "h0")
        key, member = f"coppice/tree/node/{cluster.id}", local.dir / "etcd/etcd0"
        written = stored_value(local, key)
        write_as_an_earlier_build(local, key)
        write_as_an_earlier_build(local, "coppice/tree/host/h0")
        if since.startswith("a host has run"):
            local.up()
            eventually(lambda: stored_value(local, key) == written, "it has its checksum")
        if since.endswith("the log is gone"):
            drop_log(local)
        stop(local)
        damage_database(member)
        if (up := local.run("up")).returncode != 0:
            assert f"damaged, at the record {key}" in up.stderr
        else:
            with local.connect(patience=10) as fleet:
                assert fleet.get(cluster.id).labels == {"name": "marker"}


def stop(local: LocalFleet) -> None:
    """Cleanly, but for a host that the test has killed."""
    done = local.run("down")
    assert done.returncode == 0 or "h0 had died" in done.stderr


def drop_log(local: LocalFleet) -> None:
    """etcd's own backup and restore leave it a database, and a log that has none of its puts."""
    member, [address] = local.dir / "etcd/etcd0", etcd_addresses(local.dir)
    stop(local)
    peer = f"https://127.0.0.1:{int(address.split(':')[1]) + 1}"
    restore = ["etcdctl", "snapshot", "restore", f"{member}/member/snap/db", "--skip-hash-check"]
    restore += [f"--data-dir={member}.new", "--name=a", f"--initial-cluster=a={peer}"]
    subprocess.run([*restore, f"--initial-advertise-peer-urls={peer}"], check=True)
    replace_folder(member, member.with_suffix(".new"))


def test_a_member_whose_database_differs_from_the_others_rejoins(three):
    def has_it_whole() -> bool:
        found = three.ask(1, "get", "key")
        return bool(found) and is_whole(found["kvs"])

    three.stop(2)  # So the other two have the longest logs, and resume from their disks.
    three.answer(1, "put", "key", "marker")
    await_in_database(three.folder / "1")
    three.crash(0)
    three.crash(1)
    damage_database(three.folder / "1")
    for i in range(3):
        three.start(i)
    eventually(has_it_whole, "it has a sound database")


@pytest.mark.parametrize("entries", [0, 1])
def test_up_starts_a_fleet_whose_first_start_was_cut_short(entries):
    """etcd makes a log of three records, and then adds an entry for each member, and its term."""
    with LocalFleet("1GiB", hosts=2, threads=1) as local:
        local.json("down", "--force")
        shutil.rmtree(local.dir / "hosts")
        for member in local.dir.glob("etcd/*"):
            (member / "founder").touch()
            (member / "member/snap/db").unlink()
            with next(member.glob("member/wal/*.wal")).open("r+b") as log:
                for _ in range(3 + entries):
                    size = int.from_bytes(log.read(8)[:7], "little")
                    log.seek(size + -size % 8, 1)
                log.truncate()
        local.up()
        assert all(host["serving"] for host in local.json("hosts"))


def test_a_first_up_flushes_its_lock_before_it_makes_credentials(tmp_path):
    """If a power cut left those and not the lock, the folder would pass for another fleet's."""
    disk, folder = FailingDisk(tmp_path), tmp_path / "fleet"
    with disk.failing("sync", "delay", folder, last=folder):
        up = subprocess.Popen([PROGRAM, "up", f"--dir={folder}"], env={**os.environ, **disk.env})
        try:
            eventually(lambda: disk.hits, "it flushes the folder")
            assert os.listdir(folder) == ["lock"]
        finally:
            up.kill()
            up.wait()

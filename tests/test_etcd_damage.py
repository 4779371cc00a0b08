"""A bit flips in one member's database. It is not served, and no other member copies it."""

import base64
import os
import re
import struct
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, suppress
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
from outages import (
    ETCD,
    command_of,
    etcd_addresses,
    etcdctl,
    kill,
    paused,
    pid_of,
    running,
    stopped,
)
from waiting import eventually

from coppice.local import LocalFleet

PAGE_BYTES = 4096
# After so many entries etcd sends a new member its database, and not its log.
ENOUGH_FOR_A_SNAPSHOT = 11_000


def flip_a_bit(member: Path) -> int:
    """In place, as a disk would: in the word `marker`, and in any copy of it in a free page.

    The member must not be running, since it reuses free pages. Returns how many copies there were.
    """
    with (member / "member/snap/db").open("r+b") as database:
        places = [found.start() for found in re.finditer(b"marker", database.read())]
        for at in places:
            os.pwrite(database.fileno(), b"j", at + 3)
        return len(places)


def flip_a_live_bit(folder: Path, index: int, member: Path, pid: int, key: str = "key") -> None:
    """Returns once that member serves the damage, or has been ended because of it.

    A commit that is under way may write the word again from memory. A read waits for that commit.
    """

    def is_damaged() -> bool:
        with suppress(ProcessLookupError), stopped(pid):
            flip_a_bit(member)
        reply = etcdctl(folder, [etcd_addresses(folder)[index]], "get", "--consistency=s", key)
        if not reply:
            return not running(pid)
        return b"marjer" in base64.b64decode(reply["kvs"][0]["value"])

    eventually(is_damaged, "the member has the damage")


def damage_member(three: Members, index: int) -> None:
    flip_a_live_bit(three.folder, index, three.folder / str(index), three.pid(index))


def give_lead(three: Members, index: int, among: set[int]) -> None:
    """A leader that was stopped for its damage may have lost the lead meanwhile."""
    member = three.answer(index, "get", "key")["header"]["member_id"]

    def leads() -> bool:
        if (leader := three.leader(among)) != index:
            with suppress(ValueError):  # It prints no JSON.
                three.ask(leader, "move-leader", f"{member:x}")
        return leader == index

    eventually(leads, "the damaged member leads")


def damage_local_member(local: LocalFleet, name: str, key: str = "key") -> None:
    member = local.dir / "etcd" / name
    flip_a_live_bit(local.dir, ETCD.index(name), member, pid_of(local, name), key)


def is_whole_everywhere(folder: Path, key: str) -> bool:
    replies = [etcdctl(folder, [member], "get", key) for member in etcd_addresses(folder)]
    return all(it and b"marker" in base64.b64decode(it["kvs"][0]["value"]) for it in replies)


def test_followers_that_restart_do_not_copy_damage_that_no_checksum_shows(tmp_path):
    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        three.answer(0, "put", "key", "marker")
        put_many(three.folder, three.addresses[0], ENOUGH_FOR_A_SNAPSHOT)
        leader = three.leader()
        damage_member(three, leader)
        for i in {0, 1, 2} - {leader}:
            three.stop(i)
            three.start(i)
            three.answer(i, "get", "key")
        eventually(lambda: is_whole_everywhere(three.folder, "key"), "the damage is mended")


@pytest.mark.parametrize("leader_is", ["damaged", "sound"])
def test_a_database_that_etcd_itself_sends_is_audited(tmp_path, leader_is):
    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        three.answer(0, "put", "key", "marker")
        leader = three.leader()
        laggard = (leader + 1) % 3
        pid, database = three.pid(laggard), three.folder / f"{laggard}/member/snap/db"
        inode = database.stat().st_ino
        with stopped(pid):
            put_many(three.folder, three.addresses[leader], 2 * ENOUGH_FOR_A_SNAPSHOT)
            if leader_is == "damaged":
                damage_member(three, leader)
                give_lead(three, leader, among={0, 1, 2} - {laggard})
        eventually(lambda: not running(pid) or database.stat().st_ino != inode, "it is sent one")
        if leader_is == "damaged":
            three.await_log("sent a database that differs")
        eventually(lambda: is_whole_everywhere(three.folder, "key"), "all have what was written")
        assert running(pid) == (leader_is == "sound")


@pytest.mark.parametrize("restarted", ["the sound member", "every member"])
def test_a_damaged_copy_has_no_vote_of_its_own_after_a_restart(
    tmp_path: Path, restarted: str
) -> None:
    """The only sound member is down while etcd sends the copy, so nothing can audit that."""
    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        three.answer(0, "put", "key", "marker")
        laggard = (three.leader() + 1) % 3
        others, database = {0, 1, 2} - {laggard}, three.folder / f"{laggard}/member/snap/db"
        with stopped(three.pid(laggard)):
            put_many(three.folder, three.addresses[min(others)], 2 * ENOUGH_FOR_A_SNAPSHOT)
            leader = three.leader(others)
            [sound] = others - {leader}
            three.crash(sound)
            damage_member(three, leader)
        eventually(lambda: b"marjer" in database.read_bytes(), "it is sent the damage")
        three.answer(laggard, "get", "key")
        if restarted == "every member":
            three.cut_power()
        for i in {0, 1, 2} - set(three.processes):
            three.start(i)
        eventually(lambda: is_whole_everywhere(three.folder, "key"), "all have what was written")
        assert not list(three.folder.glob(f"{sound}/set-aside-*"))


def leader_of(local: LocalFleet, among: list[str]) -> str:
    def leads(name: str) -> bool:
        member = etcd_addresses(local.dir)[ETCD.index(name)]
        asked = eventually(lambda: etcdctl(local.dir, [member], "endpoint", "status"), "it answers")
        status = asked[0]["Status"]
        return bool(status.get("leader") == status["header"]["member_id"])

    return eventually(lambda: list(filter(leads, among)), "one leads")[0]


@pytest.mark.parametrize("sound_member", ["runs", "is down"])
def test_under_up_a_database_that_etcd_itself_sends_is_audited(sound_member: str) -> None:
    with LocalFleet("1GiB", threads=1) as local:
        members = etcd_addresses(local.dir)
        eventually(lambda: etcdctl(local.dir, members, "put", "key", "marker"), "it is put")
        laggard = min(set(ETCD) - {leader_of(local, list(ETCD))})
        others = [name for name in ETCD if name != laggard]
        database = local.dir / "etcd" / laggard / "member/snap/db"
        with paused(local, laggard):
            put_many(local.dir, members[ETCD.index(others[0])], 2 * ENOUGH_FOR_A_SNAPSHOT)
            leader = leader_of(local, others)
            if sound_member == "is down":
                kill(local, *set(others) - {leader})
            damage_local_member(local, leader)
        if sound_member == "is down":
            eventually(lambda: b"marjer" in database.read_bytes(), "it is sent the damage")
            local.up()
        eventually(lambda: is_whole_everywhere(local.dir, "key"), "all have what was written")
        assert not list(local.dir.glob("etcd/*/set-aside-*"))


@pytest.mark.parametrize("record", ["has a checksum", "has none"])
def test_up_does_not_give_a_follower_the_leaders_damage(record):
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        members, key = etcd_addresses(local.dir), "key"
        if record == "has none":
            eventually(lambda: etcdctl(local.dir, members, "put", key, "marker"), "it is put")
        else:
            cluster = fleet.create("minimal", paused=True, labels={"name": "marker"})
            key = f"coppice/tree/node/{cluster.id}"
        put_many(local.dir, members[0], ENOUGH_FOR_A_SNAPSHOT)
        leader = leader_of(local, list(ETCD))
        damage_local_member(local, leader, key)
        for follower in set(ETCD) - {leader}:
            kill(local, follower)
            local.up()
        eventually(lambda: is_whole_everywhere(local.dir, key), "the damage is mended")


def test_a_member_that_rejoins_keeps_its_database_until_the_new_one_is_audited(tmp_path):
    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        three.answer(2, "put", "key", "marker")
        three.stop(2)
        retired = three.folder / "2/retired"
        with peer_port_taken(three.addresses[2]):
            three.start(2)
            eventually(lambda: not (three.folder / "2/member").exists(), "it has given up its log")
            assert any(b"marker" in log.read_bytes() for log in retired.glob("wal/*.wal"))
        eventually(lambda: not retired.exists(), "the new one has passed")
        assert three.answer(2, "get", "key")["count"] == 1


def leave_the_last_far_behind(three: Members) -> None:
    """All are then stopped, and only the other two have `key`."""
    three.back_up(2, old := three.folder.with_name("old"))
    put_many(three.folder, three.addresses[0], ENOUGH_FOR_A_SNAPSHOT)
    for i in 0, 1:  # Each is sent a snapshot, and its log begins there.
        three.stop(i)
        three.start(i)
        three.answer(i, "get", "key")
    three.answer(0, "put", "key", "marker")
    for file in three.folder.glob("[01]/member/snap/db"):
        eventually(lambda: b"marker" in file.read_bytes(), "it is stored")
    three.answer(0, "put", "later", "a later commit")
    for file in three.folder.glob("[01]/member/snap/db"):
        eventually(lambda: b"a later commit" in file.read_bytes(), "the first commit has ended")
    three.cut_power()
    replace_folder(three.folder / "2", old)


@pytest.mark.parametrize("damage", ["cut short", "a flipped bit"])
def test_without_a_quorum_a_member_that_is_far_behind_copies_no_damage(tmp_path, damage):
    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        leave_the_last_far_behind(three)
        if damage == "cut short":
            os.truncate(three.folder / "0/member/snap/db", 2 * PAGE_BYTES)
        else:
            assert flip_a_bit(three.folder / "0")
        for i in range(3):
            three.start(i)
        eventually(lambda: is_whole_everywhere(three.folder, "key"), "all have what was written")


def test_a_trusted_member_that_is_far_behind_copies_no_damage(tmp_path):
    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        leave_the_last_far_behind(three)
        assert flip_a_bit(three.folder / "0")
        so_far = three.log.stat().st_size
        with peer_port_taken(three.addresses[1]):  # The sound member is heard, and cannot vote.
            three.start(1)
            three.await_log("does not answer", so_far)
            three.start(0, "--trust-disk")
            three.start(2, "--trust-disk")
            eventually(lambda: three.says("none to trust", so_far) or three.serves(2), "it decides")
        eventually(lambda: is_whole_everywhere(three.folder, "key"), "all have what was written")


def leaves(database: bytes, page: int) -> Iterator[tuple[int, list[tuple[bytes, bytes]]]]:
    """Each leaf below a page of a bbolt file, with its keys and values."""
    _, flags, count = struct.unpack_from("<QHH", database, page * PAGE_BYTES)
    elements = [page * PAGE_BYTES + 16 * (i + 1) for i in range(count)]
    if flags & 1:
        for at in elements:
            yield from leaves(database, struct.unpack_from("<IIQ", database, at)[2])
        return
    items = []
    for at in elements:
        _, offset, key_bytes, value_bytes = struct.unpack_from("<IIII", database, at)
        middle = at + offset + key_bytes
        items.append((database[at + offset : middle], database[middle : middle + value_bytes]))
    yield page, items


def pages_of_records(file: Path) -> list[tuple[int, list[tuple[bytes, bytes]]]]:
    """Their keys are revisions, in order, and each value begins with etcd's own key."""
    database = file.read_bytes()
    meta = max((0, PAGE_BYTES), key=lambda at: struct.unpack_from("<Q", database, at + 64))
    [root] = struct.unpack_from("<Q", database, meta + 32)
    bucket = next(v for _, items in leaves(database, root) for k, v in items if k == b"key")
    return list(leaves(database, struct.unpack_from("<Q", bucket)[0]))


def set_count(file: Path, page: int, count: int) -> None:
    with file.open("r+b") as database:
        os.pwrite(database.fileno(), struct.pack("<H", count), page * PAGE_BYTES + 10)


def hide_a_record(file: Path, clusters: set[str]) -> None:
    """Lowers a page's count of records, so that a cluster's earlier one is its latest."""
    pages, keys = pages_of_records(file), {f"coppice/tree/node/{id}".encode() for id in clusters}
    latest = {
        value[2 : 2 + value[1]]: (len(items) - i, page, i)
        for page, items in pages
        for i, (_, value) in enumerate(items)
    }
    _, page, count = min(latest[key] for key in keys if latest[key][2] > 0)
    set_count(file, page, count)


def test_a_database_that_has_lost_just_its_last_write_is_replaced():
    with LocalFleet("1GiB", threads=1) as local:
        members, file = etcd_addresses(local.dir), local.dir / "etcd/etcd0/member/snap/db"

        def count(key: str, asked: list[str]) -> int:
            return int(
                eventually(lambda: etcdctl(local.dir, asked, "get", key), key).get("count", 0)
            )

        kill(local, "h0")
        eventually(lambda: count("coppice/tree/alive/h0", members) == 0, "nothing else will write")
        put_many(local.dir, members[0], 100)  # For a page of their own.
        eventually(lambda: etcdctl(local.dir, members, "put", "last", "marker"), "it is put")
        eventually(lambda: b"marker" in file.read_bytes(), "it is being stored")
        eventually(
            lambda: b"marker" in b"".join(v for _, v in pages_of_records(file)[-1][1]),
            "it is stored",
        )
        local.json("down", "--force")
        page, items = pages_of_records(file)[-1]
        set_count(file, page, len(items) - 1)
        local.up()
        assert count("last", members[:1]) == 1


def protect_clusters(local: LocalFleet) -> set[str]:
    with local.connect() as fleet:
        base, kept = fleet.create("minimal", paused=True), set()
        for n in range(30):
            [copy] = base.fork(1, paused=True, labels={"n": "x" * (n * 37 % 60 + 1)})
            copy.protect()
            kept.add(copy.id)
        return kept


def list_protected(local: LocalFleet) -> set[str]:
    with local.connect() as fleet:
        return {each.id for each in fleet.list() if each.protected}


@pytest.mark.parametrize("env", [{}, ONE_MEMBER], ids=["by default", "one member would miss it"])
def test_a_record_that_has_vanished_from_a_database_is_put_back(env):
    with LocalFleet("2GiB", threads=1, env=env) as local:
        kept = protect_clusters(local)
        local.down()
        hide_a_record(local.dir / "etcd/etcd0/member/snap/db", kept)
        is_whole = local.run("up").returncode == 0 and list_protected(local) == kept
        assert is_whole == (env != ONE_MEMBER)


BELIEVES_ONE_ADDRESS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a host asks only the members that it is given"
)


@pytest.mark.parametrize("given", ["all", pytest.param("one", marks=BELIEVES_ONE_ADDRESS)])
def test_a_host_that_starts_before_any_audit_does_not_load_a_tree_that_lacks_a_record(given):
    with LocalFleet("2GiB", threads=1) as local, ExitStack() as processes:
        kept, members = protect_clusters(local), etcd_addresses(local.dir)
        commands = [command_of(local, name) for name in (*ETCD, "h0")]
        local.down()
        hide_a_record(local.dir / "etcd/etcd0/member/snap/db", kept)
        if given == "one":
            commands[-1] = [word for word in commands[-1] if not word.startswith("--etcd=")]
        commands[-1] += [f"--etcd={members[0]}"] * 50  # It begins with one at random.
        for command in commands:
            processes.callback(processes.enter_context(subprocess.Popen(command)).kill)
            if command is commands[2]:
                for member in members:
                    eventually(lambda: etcdctl(local.dir, [member], "get", "key"), "it serves")
        assert list_protected(local) == kept

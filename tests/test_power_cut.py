"""Four of etcd's five members come back by themselves, with every confirmed write."""

import base64
import itertools
import json
import shutil
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import grpc
import pytest
from etcd_members import Members, replace_folder, restore_snapshot
from outages import stopped
from waiting import eventually

from coppice.fleet_folder import CHANNEL_OPTIONS
from coppice.local import PROGRAM


@pytest.fixture
def five(tmp_path, request) -> Iterator[Members]:
    options = getattr(request, "param", ["--resume-without-one"])
    members = Members(tmp_path / "fleet", "", 5, *options)
    yield members
    for i in list(members.processes):
        members.processes.pop(i).kill()
    print(members.log.read_text())


def coppice(folder: Path, *arguments: str) -> Any:
    command = [str(PROGRAM), *arguments, "--json"]
    done = subprocess.run(command, env={"COPPICE_DIR": str(folder)}, capture_output=True)
    return json.loads(done.stdout) if done.stdout else None


def back_up(five: Members, i: int, copy: Path) -> None:
    with stopped(five.pid(i)):
        shutil.copytree(five.folder / str(i), copy)


@contextmanager
def writing(five: Members, saved: set[str]) -> Iterator[None]:
    """Through the first two members. Each key that is confirmed is added to `saved`."""
    done = threading.Event()

    def write(writer: int) -> None:
        for key in (f"saved/{writer}/{i}" for i in itertools.count()):
            if done.wait(0.1):
                return
            if five.ask(writer, "put", key, ""):
                saved.add(key)

    with ThreadPoolExecutor(2) as pool:
        pool.map(write, range(2))
        try:
            yield
        finally:
            done.set()


def await_more(saved: set[str], count: int) -> None:
    goal = len(saved) + count
    eventually(lambda: len(saved) >= goal, f"{count} more writes are confirmed")


def keys_at(five: Members, i: int) -> set[str]:
    found = five.answer(i, "get", "--prefix", "saved/")["kvs"]
    return {base64.b64decode(each["key"]).decode() for each in found}


def header_of(five: Members, i: int) -> Any:
    return five.answer(i, "get", "key")["header"]


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_one_member_stays_dead_and_another_has_forgotten_the_last_writes(five, tmp_path, disk):
    """Members 2 and 3 miss those writes, 1 forgets them and 4 is dead, so only 0 has them."""
    identity = header_of(five, 4)["member_id"]
    back_up(five, 1, tmp_path / "old1")
    back_up(five, 4, tmp_path / "old4")
    saved: set[str] = set()
    with writing(five, saved):
        await_more(saved, 5)
        five.crash(2)
        five.crash(3)
        await_more(saved, 20)
        for i in (0, 1, 4):
            five.crash(i)
        replace_folder(five.folder / "1", tmp_path / "old1" if disk == "old" else None)
        for i in range(4):
            five.start(i)
        await_more(saved, 10)
    for i in range(4):
        assert saved <= keys_at(five, i)

    replace_folder(five.folder / "4", tmp_path / "old4")
    five.start(4)
    assert saved <= keys_at(five, 4)
    assert header_of(five, 4)["member_id"] != identity, "it voted on its old disk"


def test_a_silent_member_that_was_only_paused_finds_its_term_is_over(five):
    """It may hold a vote that another has forgotten, of any term that it could have reached."""
    five.answer(0, "put", "saved/before", "")
    term = header_of(five, 4)["raft_term"]
    with stopped(five.processes[4].pid, five.pid(4)):
        for i in range(4):
            five.crash(i)
        for i in range(4):
            five.start(i)
        five.answer(0, "put", "saved/after", "")
        assert header_of(five, 0)["raft_term"] > term + 10**9
    assert keys_at(five, 4) == {"saved/before", "saved/after"}


@pytest.mark.parametrize("five", [[]], indirect=True)
def test_members_wait_unless_allowed_to_miss_one_and_doctor_says_for_whom(five):
    def doctor_says(words: str) -> bool:
        return words in json.dumps(coppice(five.folder, "doctor", "--patience=1"))

    five.answer(0, "put", "saved/before", "")
    for i in range(5):
        five.crash(i)
    for i in range(3):
        five.start(i, "--resume-without-one")
    eventually(lambda: doctor_says(f"{five.addresses[3]} does not answer at"), "doctor names it")
    assert not five.serves_within(0, seconds=20), "three of five went on"

    for i in range(3):
        five.stop(i)
    for i in range(4):
        five.start(i)
    eventually(lambda: doctor_says("others with --resume-without-one"), "doctor has a remedy")
    assert not five.serves_within(0, seconds=20), "four went on, though they were not allowed to"


@pytest.mark.parametrize(
    "five, words",
    [([], "does not answer at"), (["--resume-without-one"], "restored from copies")],
    ids=["an earlier init-fleet allowed four", "an operator allowed four"],
    indirect=["five"],
)
def test_four_wait_for_the_fifth_which_alone_has_a_write_that_two_old_disks_lack(
    five, tmp_path, words
):
    is_allowed = (five.folder / "allow-resume-without-one").exists()
    (five.folder / "resume-without-one").touch()
    for i in 0, 1:
        back_up(five, i, tmp_path / f"old{i}")
    five.crash(2)
    five.crash(3)
    five.answer(4, "put", "saved/last", "")
    for i in 0, 1, 4:
        five.crash(i)
    for i in 0, 1:
        (replace_folder if is_allowed else restore_snapshot)(
            five.folder / str(i), tmp_path / f"old{i}"
        )
    so_far = five.log.stat().st_size
    for i in range(4):
        five.start(i)
    eventually(lambda: five.says(words, so_far) or five.serves(0), "they decide")
    assert not five.serves_within(0, seconds=5 if is_allowed else 25)
    five.start(4)
    assert keys_at(five, 4) == {"saved/last"}


@pytest.mark.parametrize("five", [[]], indirect=True)
def test_a_member_does_not_help_another_to_go_on_without_the_fifth_unless_it_may_itself(five):
    """That has each of the four reserve a term first."""
    tls = [(five.folder / f"tls/etcd/{name}.pem").read_bytes() for name in ("ca", "key", "cert")]
    address = f"127.0.0.1:{int(five.addresses[0].split(':')[1]) + 2}"
    credentials = grpc.ssl_channel_credentials(*tls)
    with grpc.secure_channel(address, credentials, CHANNEL_OPTIONS[:1]) as member:
        reserve = member.unary_unary("/coppice.roll_call.Member/Reserve")
        with pytest.raises(grpc.RpcError, match="not started with --resume-without-one"):
            reserve(b"\x08\x05", timeout=120, wait_for_ready=True)


@pytest.mark.parametrize("machines, members", [(3, 3), (4, 3), (5, 5), (9, 5)])
def test_a_fleet_of_five_machines_or_more_gets_five_members(tmp_path, machines, members):
    hosts = ",".join(f"m{i}:{port}" for i in range(machines) for port in (7400, 7402))
    made = coppice(tmp_path / "fleet", "init-fleet", f"--hosts={hosts}")
    assert made["etcd"] == [f"m{i}:7379" for i in range(members)]
    assert not made["resume_without_one"] and not list(tmp_path.glob("fleet/*resume-without-one"))


def test_a_fleet_of_one_or_two_machines_gets_three_members_too(tmp_path):
    one = coppice(tmp_path / "one", "init-fleet", "--hosts=a:7400")
    assert one["etcd"] == ["a:7379", "a:7382", "a:7385"]
    two = coppice(tmp_path / "two", "init-fleet", "--hosts=a:7400,b:7400")
    assert two["etcd"] == ["a:7379", "b:7379", "a:7382"]
    for members in "a:7379", "a:7379,b:7379", "a:7379,a:7379,a:7379":
        coppice(tmp_path / "few", "init-fleet", "--hosts=a:7400", f"--etcd={members}")
        assert not (tmp_path / "few").exists()


def test_three_members_may_not_miss_one(tmp_path):
    options = "--hosts=a:1,b:1,c:1", "--resume-without-one"
    coppice(tmp_path / "fleet", "init-fleet", *options)
    assert not (tmp_path / "fleet").exists()

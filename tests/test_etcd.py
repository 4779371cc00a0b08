"""A minority of etcd's members may be lost in any way, and none votes on data that it has lost."""

import base64
import itertools
import json
import shutil
import socket
import ssl
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPSConnection
from pathlib import Path

import pytest
from etcd_members import (
    TOO_FAR_BEHIND,
    Members,
    slow_etcd,
    peer_port_taken,
    replace_folder,
)
from outages import etcd_addresses, etcdctl, kill, log_of, paused, running, stopped
from waiting import eventually

import coppice
from coppice.local import LocalFleet


@pytest.fixture
def local() -> Iterator[LocalFleet]:
    with LocalFleet("4GiB", hosts=2, threads=2) as local:
        yield local


def members(local: LocalFleet) -> tuple[str, list[str]]:
    """The leader, and the others."""
    found = {}
    for i, address in enumerate(etcd_addresses(local.dir)):
        status = etcdctl(local.dir, [address], "endpoint", "status")[0]["Status"]
        found[f"etcd{i}"] = status["leader"] == status["header"]["member_id"]
    return max(found, key=lambda name: found[name]), [name for name in found if not found[name]]


class Work:
    """Writes that are acknowledged, and must all be there at the end."""

    def __init__(self, fleet: coppice.Fleet) -> None:
        self.fleet = fleet
        self.cluster = fleet.create("minimal", clock="stepped")
        self.made = [self.cluster.id]

    def step(self) -> None:
        self.made += [copy.id for copy in self.cluster.fork(1, paused=True)]
        self.cluster["m0"].exec(f"echo {self.made[-1]} >> /run/made")

    def check(self) -> None:
        assert {cluster.id for cluster in self.fleet.list()} == set(self.made)
        assert self.cluster["m0"].exec("cat /run/made").stdout.split() == self.made[1:]


def assert_nobody_was_deposed(local: LocalFleet) -> None:
    assert "is lost" not in log_of(local, "h0") + log_of(local, "h1")


def count_watches(local: LocalFleet, member: str) -> int:
    tls = ssl.create_default_context(cafile=local.dir / "tls/etcd/ca.pem")
    tls.load_cert_chain(local.dir / "tls/etcd/cert.pem", local.dir / "tls/etcd/key.pem")
    address = etcd_addresses(local.dir)[int(member.removeprefix("etcd"))]
    with closing(HTTPSConnection(address, context=tls)) as connection:
        connection.request("GET", "/metrics")
        page = connection.getresponse().read().decode()
    return int(page.split("\netcd_debugging_mvcc_watcher_total ")[1].split()[0])


def test_hosts_go_to_the_member_that_leads(local):
    with local.connect() as fleet:
        work = Work(fleet)
        for _ in range(2):
            eventually(lambda: count_watches(local, members(local)[0]) == 2, "both are there")
            work.step()
            addresses = etcd_addresses(local.dir)
            statuses = [
                each["Status"] for each in etcdctl(local.dir, addresses, "endpoint", "status")
            ]
            ids = {each["header"]["member_id"] for each in statuses} - {statuses[0]["leader"]}
            with suppress(json.JSONDecodeError):  # This command answers in words.
                etcdctl(local.dir, addresses, "move-leader", f"{min(ids):x}")
        work.check()


@pytest.mark.parametrize("count", [3, 5])
def test_work_goes_on_without_any_minority(local, count):
    local.json("up", f"--etcd-members={count}")
    kill(local, "h0", "h1")  # So that they hear of the new members.
    local.up()
    with local.connect() as fleet:
        work = Work(fleet)
        for with_leader in (True, False):
            leader, followers = members(local)
            minority = ([leader] * with_leader + followers)[: count // 2]
            with paused(local, *minority):
                work.step()
            work.step()
            kill(local, *minority)
            work.step()
            local.up()
        work.check()
        assert_nobody_was_deposed(local)


def test_without_a_quorum_requests_fail_and_afterwards_nothing_moves(local):
    with local.connect() as fleet, local.connect(patience=0) as impatient:
        work = Work(fleet)
        hasty = impatient.get(work.cluster.id)
        spare = impatient.get(work.cluster.fork(1)[0].id)
        requests = [
            lambda: hasty.label({"a": "b"}),
            lambda: hasty["m0"].exec("true"),
            lambda: hasty["m0"].write("/run/large", bytes(range(256)) * 1000),
            lambda: hasty.advance(0.01),
            lambda: spare.fork(2, hosts=["h0", "h1"]),
            lambda: impatient.create("minimal", labels={"spare": "yes"}),
            *(spare.pause, spare.prune, hasty.digest, hasty.status),
            *(impatient.list, impatient.check),
        ]
        with ThreadPoolExecutor(len(requests)) as pool, paused(local, *members(local)[1]):
            began = time.monotonic()
            for answer in [pool.submit(request) for request in requests]:
                with pytest.raises(coppice.Unavailable, match="etcd"):
                    answer.result(timeout=60)
            time.sleep(max(0, began + 12 - time.monotonic()))  # Twice the lease.
        work.step()

        kill(local, "etcd0", "etcd1", "etcd2")
        with pytest.raises(coppice.Unavailable, match="etcd"):
            impatient.list()
        time.sleep(12)
        local.up()
        work.step()
        time.sleep(12)
        # Those that failed may have happened after all.
        fleet.group(
            c for c in fleet.list() if spare.id in (c.id, c.parent_id) or "spare" in c.labels
        ).prune()
        work.check()
        assert_nobody_was_deposed(local)


@pytest.mark.parametrize("plant", ["", "etcd.any_majority"])
def test_up_keeps_a_write_that_one_member_missed_and_another_forgot(local, tmp_path, plant):
    with local.connect() as fleet:
        work = Work(fleet)
        shutil.copytree(local.dir / "etcd/etcd1", tmp_path / "old")
        kill(local, "etcd0")
        work.step()
        time.sleep(2)  # For the hosts to note what they have seen.
        local.json("down", "--force")
        replace_folder(local.dir / "etcd/etcd1", tmp_path / "old")

        if plant:
            with pytest.raises(coppice.Error, match="lost writes that it acknowledged"):
                local.up(env={"COPPICE_PLANT": plant})
        else:
            local.up()
            work.check()


def test_up_resumes_from_the_one_disk_that_is_left_if_it_has_every_write(local):
    with local.connect() as fleet:
        work = Work(fleet)
        kill(local, "etcd2")
        with peer_port_taken(etcd_addresses(local.dir)[2]), pytest.raises(coppice.Error):
            local.up()
        assert not (local.dir / "etcd/etcd2/member").exists()
        work.step()
        local.json("down", "--force")
        replace_folder(local.dir / "etcd/etcd1", None)
        with pytest.raises(coppice.Error, match="--stand-in"):
            local.up()
        local.json("up", "--stand-in")
        work.check()


@pytest.fixture
def three(tmp_path, request) -> Iterator[Members]:
    members = Members(tmp_path / "fleet", getattr(request, "param", ""))
    yield members
    for i in range(3):
        members.stop(i)
    print(members.log.read_text())


def leave_a_write_on_the_last_alone(three: Members, old: Path | None) -> None:
    """Member 0 misses it, member 1 forgets it, and all are stopped."""
    three.stop(0)
    three.answer(2, "put", "key", "saved")
    three.stop(1)
    three.stop(2)
    replace_folder(three.folder / "1", old)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_member_that_lost_a_write_does_not_outvote_it(three, tmp_path, disk):
    shutil.copytree(three.folder / "1", tmp_path / "old")
    leave_a_write_on_the_last_alone(three, tmp_path / "old" if disk == "old" else None)

    three.start(0)
    three.start(1)
    assert not three.serves_within(0, seconds=12)

    three.start(2)
    eventually(lambda: all(map(three.serves, range(3))), "it has caught up, and so has member 0")
    three.stop(2)
    eventually(lambda: three.serves(1), "it has a vote")
    assert three.answer(1, "get", "key")["count"] == 1


@pytest.mark.parametrize("plant", ["", TOO_FAR_BEHIND, "etcd.any_majority"])
def test_members_that_are_behind_wait_for_the_longest_log(three, tmp_path, plant):
    shutil.copytree(three.folder / "1", tmp_path / "old")
    leave_a_write_on_the_last_alone(three, tmp_path / "old")
    three.env["COPPICE_PLANT"] = plant
    # Member 2 answers the roll call, but cannot start etcd while its port is taken.
    with socket.create_server(("127.0.0.1", int(three.addresses[2].split(":")[1]) + 1)):
        for i in range(3):
            three.start(i)
        if plant == "etcd.any_majority":
            assert "count" not in three.answer(0, "get", "key")
            return
        if plant == TOO_FAR_BEHIND:
            assert not three.serves_within(0, seconds=15)
        else:  # Both copy that log first.
            assert three.answer(0, "get", "key")["count"] == 1
    for i in range(3):
        assert three.answer(i, "get", "key")["count"] == 1


def test_a_member_that_cannot_start_lets_others_finish_a_slow_start(three, tmp_path):
    """It is behind, so it must restart them before each of its own attempts."""
    three.stop(0)
    three.answer(2, "put", "key", "saved")
    three.stop(1)
    three.stop(2)
    three.env["COPPICE_ETCD"] = slow_etcd(tmp_path, "sleep 7")
    three.env["COPPICE_PLANT"] = TOO_FAR_BEHIND
    with peer_port_taken(three.addresses[0]):
        for i in range(3):
            three.start(i)
        assert three.answer(2, "get", "key")["count"] == 1


def test_a_member_that_was_replaced_makes_way(three, tmp_path):
    shutil.copytree(three.folder / "1", tmp_path / "old")
    three.stop(1)
    three.start(1)
    eventually(lambda: three.serves(1), "it has rejoined as a new member")
    leave_a_write_on_the_last_alone(three, tmp_path / "old")
    for i in range(3):
        three.start(i)
    for i in range(3):
        assert three.answer(i, "get", "key")["count"] == 1


@pytest.mark.parametrize("survivor", ["runs", "crashes"])
def test_a_disk_that_is_lost_while_another_member_rejoins_costs_no_write(three, survivor):
    three.stop(2)
    with peer_port_taken(three.addresses[2]):
        eventually(lambda: three.serves(0), "the other two have a quorum")
        three.start(2)
        eventually(lambda: not (three.folder / "2/member").exists(), "it has given up its disk")
        three.stop(2)

    saved: set[str] = set()

    def write(writer: int) -> None:
        for key in (f"saved/{writer}/{i}" for i in itertools.count()):
            if 1 not in three.processes:
                return
            if three.ask(1, "put", key, ""):
                saved.add(key)

    with ThreadPoolExecutor(4) as pool:
        try:
            pool.map(write, range(4))
            eventually(lambda: len(saved) >= 40, "writes are under way")
        finally:
            three.crash(1)
    replace_folder(three.folder / "1", None)
    if survivor == "crashes":  # Its disk may then say that the last write is not yet committed.
        three.crash(0)
        three.start(0)
    three.start(1)
    three.start(2)
    three.await_log("start it with --stand-in")
    assert not three.serves(0)
    three.stop(1)
    so_far = three.log.stat().st_size
    three.start(1, "--stand-in")
    for i in range(3):
        found = three.answer(i, "get", "--prefix", "saved/")["kvs"]
        assert saved <= {base64.b64decode(each["key"]).decode() for each in found}
    assert not three.says("Resuming from the disk: term 0, entry 0", so_far)
    three.stop(0)
    three.answer(1, "put", "key", "the other two vote again")


@pytest.mark.parametrize("plant", ["", "etcd.any_survivor"])
def test_one_disk_that_may_have_missed_a_write_is_not_enough(three, plant):
    leave_a_write_on_the_last_alone(three, None)
    replace_folder(three.folder / "2", None)
    three.env["COPPICE_PLANT"] = plant
    for i in range(3):
        three.start(i, "--stand-in")
    if not plant:
        three.await_log("the rest may lack a confirmed write")
        assert not three.serves(0)
        three.stop(1)
        three.start(1, "--accept-loss")
    assert "count" not in three.answer(2, "get", "key")


@pytest.mark.parametrize("plant", ["", "etcd.no_interruption"])
def test_no_process_that_may_hold_a_forgotten_vote_outlives_a_resumption(three, plant):
    """journal/experiments/two_leaders.py shows what comes of one that does."""
    three.stop(2)
    three.answer(1, "put", "key", "saved")
    three.crash(1)
    three.env["COPPICE_PLANT"] = plant
    old, so_far = three.pid(0), three.log.stat().st_size
    with stopped(old):
        three.start(1)
        three.start(2)
        three.await_log("Resuming from the disk" if plant else "is paused", since=so_far)
    assert three.answer(1, "get", "key")["count"] == 1
    assert running(old) == bool(plant)


def test_an_operator_can_vouch_for_a_disk_when_a_member_is_gone_for_good(three):
    three.answer(1, "put", "key", "saved")
    three.stop(1)
    three.stop(2)
    three.start(1, "--trust-disk")
    assert three.answer(0, "get", "key")["count"] == 1


def test_a_member_that_returns_to_a_quorum_never_votes_on_its_own_disk(three, tmp_path):
    def identity() -> int:
        return int(three.answer(1, "get", "key")["header"]["member_id"])

    before = identity()
    shutil.copytree(three.folder / "1", tmp_path / "old")
    three.answer(1, "put", "key", "saved")
    three.stop(1)
    replace_folder(three.folder / "1", tmp_path / "old")
    three.start(1)
    eventually(lambda: three.serves(1), "it has caught up")
    assert identity() != before
    assert three.answer(1, "get", "key", "--consistency=s")["count"] == 1


@pytest.mark.parametrize("three", ["etcd.slow_disk"], indirect=True)
def test_a_member_whose_disk_is_slow_gives_up_the_lead(three):
    leaders = set()

    def two_have_led() -> bool:
        if statuses := three.ask(0, "endpoint", "status"):
            leaders.add(statuses[0]["Status"].get("leader"))
        return len(leaders - {None}) > 1

    three.answer(1, "put", "key", "saved")
    eventually(two_have_led, "another member leads")
    assert three.answer(2, "get", "key")["count"] == 1

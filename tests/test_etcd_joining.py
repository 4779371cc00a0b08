"""etcd's members join one at a time, vote once they have caught up, and may take long over it."""

import json
import os
import re
import signal
import socket
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from unittest.mock import ANY

import grpc
import pytest
from etcd_members import (
    TOO_FAR_BEHIND,
    Members,
    killed_afterwards,
    slow_etcd,
    peer_port_taken,
    put_many,
    replace_folder,
)
from outages import etcd_addresses, etcdctl, free_address, kill, paused, pid_of
from waiting import eventually

from coppice.fleet_folder import CHANNEL_OPTIONS
from coppice.local import PROGRAM, LocalFleet


def count_voters(members: Members) -> int:
    return sum(not each.get("isLearner") for each in members.listed(0))


@contextmanager
def hung_with_its_roster(members: Members, i: int) -> Iterator[None]:
    """As one whose disk hangs: it tells joiners of the members that it knew, and does no more."""
    pem = {name: members.folder / f"tls/etcd/{name}.pem" for name in ("cert", "key")}
    listing = members.answer(i, "member", "list")
    roster = [{"id": it["ID"], "peerURLs": it["peerURLs"]} for it in listing["members"]]

    class Peer(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200 if self.path == "/members" else 404)
            self.send_header("X-Etcd-Cluster-ID", f"{listing['header']['cluster_id']:x}")
            self.end_headers()
            if self.path == "/members":
                self.wfile.write(json.dumps(roster).encode())

        def log_message(self, *_: object) -> None:
            pass

    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(pem["cert"], pem["key"])
    members.crash(i)
    with ThreadingHTTPServer(("", 0), Peer, bind_and_activate=False) as server:
        server.socket.close()
        port = peer_port_taken(members.addresses[i])
        server.socket = tls.wrap_socket(port, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()


@pytest.mark.parametrize("entries", [0, 11_000], ids=["by the log", "by a snapshot"])
def test_a_member_rejoins_though_another_tells_it_its_former_id(tmp_path, entries):
    with killed_afterwards(Members(tmp_path / "fleet", "", 5)) as five:
        first, second, *_ = sorted(range(5), key=five.addresses.__getitem__)
        put_many(five.folder, five.addresses[0], entries)
        five.answer(second, "put", "key", "saved")
        with hung_with_its_roster(five, first):
            five.stop(second)
            five.start(second)
            assert five.answer(second, "get", "key")["count"] == 1


def test_five_voters_never_become_three(tmp_path):
    """Two disks could then confirm a write, and five members are to bear two old ones."""
    with killed_afterwards(Members(tmp_path / "fleet", "", 5)) as five:
        five.crash(3)
        five.crash(4)
        five.answer(0, "put", "key", "saved")
        so_far = five.log.stat().st_size
        with peer_port_taken(five.addresses[3]), peer_port_taken(five.addresses[4]):
            five.start(3)
            five.start(4)
            eventually(
                lambda: count_voters(five) < 4 or five.says("keeps its vote", so_far), "one waits"
            )
            assert count_voters(five) >= 4
        for i in 3, 4:
            assert five.answer(i, "get", "key")["count"] == 1
        assert not list(five.folder.glob("*/set-aside-*"))


def test_a_slow_learner_keeps_its_place_while_another_member_waits_for_it(tmp_path):
    def id_of_learner() -> int | None:
        url = f"https://127.0.0.1:{int(five.addresses[3].split(':')[1]) + 1}"
        found = [each for each in five.listed(0) if each["peerURLs"] == [url]]
        return found[0]["ID"] if found and found[0].get("isLearner") else None

    with killed_afterwards(Members(tmp_path / "fleet", "", 5)) as five:
        five.crash(3)
        five.crash(4)
        five.answer(0, "put", "key", "saved")
        delay = f"touch {tmp_path}/began; until [ -e {tmp_path}/go ]; do sleep 0.2; done"
        five.env["COPPICE_ETCD"] = slow_etcd(tmp_path, delay)
        five.start(3)
        eventually((tmp_path / "began").exists, "it has started etcd")
        learner = eventually(id_of_learner, "it is a learner")
        five.start(4)
        time.sleep(30)  # Longer than a learner that nobody runs is waited for.
        (tmp_path / "go").touch()
        assert five.answer(3, "get", "key")["header"]["member_id"] == learner
        assert five.answer(4, "get", "key")["count"] == 1


def test_a_learner_that_nobody_runs_makes_way(tmp_path):
    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        add = "member", "add", "gone", "--learner", f"--peer-urls=https://{free_address()}"
        eventually(lambda: three.ask(0, *add) or len(three.listed(0)) == 4, "it is added")
        three.stop(2)
        three.answer(0, "put", "key", "saved")  # Without a quorum, it would resume from its disk.
        three.start(2)
        three.answer(2, "get", "key")
        assert len(three.listed(2)) == 3


def list_ids(three: Members) -> set[int]:
    return {each["ID"] for each in three.listed(0)}


def test_a_member_whose_disk_is_read_only_leaves_the_others_members_alone(tmp_path):
    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        three.stop(2)
        before, folder = list_ids(three), three.folder / "2"
        mount = 'mount --bind "$0" "$0" && mount -o remount,bind,ro "$0" && exec "$@"'
        command = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, str(folder)]
        command += [str(PROGRAM), "etcd", f"--dir={folder}", f"--listen={three.addresses[2]}"]
        with three.log.open("a") as log:
            three.processes[2] = subprocess.Popen(command, env=three.env, stdout=log, stderr=log)
        three.await_log("Read-only file system")
        assert list_ids(three) == before


def test_a_learner_that_never_started_is_used_again(tmp_path):
    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        three.stop(2)
        with peer_port_taken(three.addresses[2]):
            three.start(2)
            three.await_log("Cannot start etcd")
            with_learner = list_ids(three)
        three.answer(2, "get", "key")
        assert list_ids(three) == with_learner


def test_a_member_whose_etcd_keeps_ending_rejoins_ever_more_seldom(tmp_path):
    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        three.stop(2)
        three.env["COPPICE_ETCD"] = slow_etcd(tmp_path, "exit 1")
        three.start(2)
        three.await_log("has rejoined 4 times, and its etcd keeps ending, so it waits 4 s")


def test_members_that_are_slow_to_start_come_back_from_a_power_cut(tmp_path):
    """One that is behind is needed, so it must not give up its place before it has started."""
    with killed_afterwards(Members(tmp_path / "fleet")) as three:

        def leads(i: int) -> bool:
            status = three.answer(i, "endpoint", "status")[0]["Status"]
            return bool(status.get("leader") == status["header"]["member_id"])

        three.answer(0, "put", "key", "saved")
        [leader, *_] = eventually(lambda: list(filter(leads, range(3))), "one leads")
        for i in {0, 1, 2} - {leader}:
            three.processes[i].kill()
        three.ask(leader, "put", "unconfirmed", "")
        for i in range(3):
            three.crash(i)
        three.env["COPPICE_ETCD"] = slow_etcd(tmp_path, "sleep 25")
        three.env["COPPICE_PLANT"] = TOO_FAR_BEHIND
        for i in range(3):
            three.start(i)
        assert three.answer(leader, "get", "key")["count"] == 1


def test_two_members_with_long_logs_do_not_keep_each_other_from_the_last_place(tmp_path):
    """Only one that is behind may resume, and a roll call takes as long as reading the logs."""
    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        put_many(three.folder, three.addresses[0], 14_000, large=True)
        leader = three.leader()
        three.answer(leader, "put", "key", "saved")
        for i in {0, 1, 2} - {leader}:
            three.crash(i)
        three.ask(leader, "put", "in flight", "")
        three.crash(leader)
        for i in range(3):
            three.start(i)
        assert three.answer(leader, "get", "key")["count"] == 1


def test_up_waits_for_an_etcd_that_is_slow_to_start(tmp_path):
    with LocalFleet("1GiB", threads=1) as local:
        local.down()
        done = local.run("up", env={"COPPICE_ETCD": slow_etcd(tmp_path, "sleep 85")})
        assert done.returncode == 0, done.stderr
        assert "Waiting for etcd0" in done.stderr


class BehindSlowLinks(Members):
    """Once `is_slow` is set, each connection to a member carries a megabyte a second."""

    def __init__(self, folder: Path) -> None:
        self.is_slow = False
        self.hidden: dict[int, str] = {}
        super().__init__(folder)

    def start(self, i: int, *options: str) -> None:
        if i not in self.hidden:
            self.hidden[i] = free_address()
            outer, inner = (int(a.split(":")[1]) for a in (self.addresses[i], self.hidden[i]))
            for above in range(3):
                ends = socket.create_server(("127.0.0.1", outer + above)), inner + above
                threading.Thread(target=self._accept, args=ends, daemon=True).start()
        where = f"--listen={self.hidden[i]}", f"--advertise={self.addresses[i]}"
        self.processes[i] = self._run("etcd", f"--dir={self.folder}/{i}", *where, *options)

    def _accept(self, listener: socket.socket, port: int) -> None:
        while True:
            caller = listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", port))
            except OSError:
                caller.close()
                continue
            for ends in (caller, server), (server, caller):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._carry, args=ends, daemon=True).start()

    def _carry(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 15):
                sink.sendall(data)
                time.sleep(len(data) / 1e6 * self.is_slow)
        for each in source, sink:
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)


def put_all(members: Members, requests: list[bytes]) -> None:
    tls = [(members.folder / f"tls/etcd/{name}.pem").read_bytes() for name in ("ca", "key", "cert")]
    credentials = grpc.ssl_channel_credentials(*tls)
    with grpc.secure_channel(members.addresses[0], credentials, CHANNEL_OPTIONS[:1]) as etcd:
        put = etcd.unary_unary("/etcdserverpb.KV/Put")

        def is_done() -> bool:
            replies = [put.future(request, timeout=30) for request in requests[:50]]
            requests[:50] = [each for each, reply in zip(requests, replies) if reply.exception()]
            return not requests

        eventually(is_done, "all are written")


def test_a_learner_has_every_confirmed_write_before_it_votes(tmp_path):
    """etcd would promote it with nine tenths of the entries, and the last tenth are large."""
    three = BehindSlowLinks(tmp_path / "fleet")
    with killed_afterwards(three):
        bulky = [b"bulky/%04d" % i for i in range(100)]
        put_all(three, [b"\x0a\x05small"] * 1500)
        put_all(three, [b"\x0a\x0a" + key + b"\x12\x80\x80\x04" + bytes(1 << 16) for key in bulky])
        three.crash(2)
        replace_folder(three.folder / "2", None)
        three.answer(0, "put", "key", "saved")
        three.answer(1, "get", "key")
        three.is_slow = True
        before = {each["ID"] for each in three.listed(0)}
        three.start(2)
        eventually(
            lambda: any(m["ID"] not in before and not m.get("isLearner") for m in three.listed(0)),
            "it votes",
        )
        log = b"".join(each.read_bytes() for each in three.folder.glob("2/member/wal/*.wal"))
        assert [key for key in bulky if key not in log] == []


def test_a_member_that_joins_has_the_fleets_mark_before_it_serves(tmp_path):
    def mark(i: int) -> list[str]:
        """The fleet's token, and whether every disk has that."""
        return (three.folder / f"{i}/fleet-mark").read_text().split()

    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        eventually(lambda: all(mark(i)[1] == "1" for i in range(3)), "all have the mark")
        three.stop(0)
        three.answer(1, "del", "coppice/fleet/token")  # As in a new etcd's first second.
        replace_folder(three.folder / "0", None)
        so_far = three.log.stat().st_size
        three.env["COPPICE_ETCD"] = slow_etcd(tmp_path, "while :; do sleep 0.2; done")
        three.start(0)
        three.await_log("Rejoining them as a learner", so_far)
        assert mark(0)[0] == mark(1)[0]


def test_a_promotion_outlasts_a_power_cut_though_nothing_was_written_since(tmp_path):
    def last_entry(i: int) -> int:
        return int(three.answer(i, "endpoint", "status")[0]["Status"]["raftAppliedIndex"])

    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        three.answer(0, "put", "key", "confirmed")
        three.stop(0)
        so_far = three.log.stat().st_size
        three.start(0)
        three.await_log(f"{three.addresses[0]} votes and serves", so_far)
        eventually(lambda: len(set(map(last_entry, range(3)))) == 1, "all have every entry")
        for i in range(3):
            three.crash(i)
        with peer_port_taken(three.addresses[1]):  # So the vote of member 0 is needed.
            for i in range(3):
                three.start(i)
            assert three.answer(0, "get", "key")["count"] == 1


def resume_with_an_old_disk(three: Members, old: Path) -> None:
    """After a power cut, member 1 has it. Its vote is needed, since member 0 cannot start."""
    three.answer(2, "put", "key", "confirmed")
    for i in range(3):
        three.crash(i)
    replace_folder(three.folder / "1", old)
    with peer_port_taken(three.addresses[0]):
        for i in range(3):
            three.start(i)
        assert three.answer(1, "get", "key")["count"] == 1


def has_voted_since(log: bytes, term: int) -> bool:
    """By its records of Raft's state: a term, and a vote that is not for nobody."""
    state = rb"(?s)\x08\x03\x10.{1,5}\x1a.\x08([\x80-\xff]*[\x00-\x7f])\x10[^\x00]"
    varints = re.findall(state, log)
    return any(sum((b & 0x7F) << 7 * i for i, b in enumerate(each)) > term for each in varints)


def test_without_a_quorum_an_old_disk_copies_every_confirmed_write_before_it_votes(tmp_path):
    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        three.back_up(1, tmp_path / "old")
        put_all(three, [b"\x0a\x05bulky\x12\x80\x80\x04" + bytes(1 << 16)] * 40)
        three.stop(0)  # So that the voters change too.
        three.start(0)
        term = three.answer(0, "put", "last", "the last write")["header"]["raft_term"]
        resume_with_an_old_disk(three, tmp_path / "old")
        [log] = three.folder.glob("1/member/wal/*.wal")
        assert not has_voted_since(log.read_bytes().partition(b"the last write")[0], term)


def test_without_a_quorum_a_disk_from_before_the_others_logs_catches_up_before_it_votes(tmp_path):
    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        three.back_up(1, tmp_path / "old")
        put_all(three, [b"\x0a\x05small"] * 11_000)
        for i in 0, 2:  # Each is sent a snapshot, and its log begins there.
            three.stop(i)
            three.start(i)
            three.answer(i, "get", "key")
        so_far = three.log.stat().st_size
        resume_with_an_old_disk(three, tmp_path / "old")
        resumed_at = re.findall(
            rb"Resuming from the disk: term \d+, entry (\d+)", three.log.read_bytes()[so_far:]
        )
        assert min(map(int, resumed_at)) > 11_000
        assert three.answer(1, "get", "small") == {**three.answer(2, "get", "small"), "header": ANY}


def test_up_promotes_a_learner_that_an_interrupted_up_left_running(tmp_path):
    with LocalFleet("1GiB", hosts=2, threads=1) as local:
        kill(local, "etcd2")
        delay = f"touch {tmp_path}/began; until [ -e {tmp_path}/go ]; do sleep 0.2; done"
        slow = slow_etcd(tmp_path, delay)
        env = {**os.environ, "COPPICE_DIR": str(local.dir), "COPPICE_ETCD": slow}
        with subprocess.Popen([PROGRAM, "up"], env=env) as up:
            try:
                eventually((tmp_path / "began").exists, "it has started the member")
            finally:
                up.kill()
        (tmp_path / "go").touch()
        local.up()
        last = etcd_addresses(local.dir)[2:]
        status = eventually(lambda: etcdctl(local.dir, last, "endpoint", "status"), "it answers")
        assert not status[0]["Status"].get("isLearner")


def test_up_starts_a_host_while_a_member_is_paused():
    with LocalFleet("1GiB", hosts=2, threads=1) as local:
        kill(local, "h1")
        with paused(local, "etcd1"):
            local.up()


def test_up_starts_a_host_while_a_member_hangs():
    """With its first thread held by a debugger, the member does not look paused."""
    with LocalFleet("1GiB", hosts=2, threads=1) as local:
        kill(local, "h1")
        pid = pid_of(local, "etcd1")
        command = [sys.executable, str(Path(__file__).with_name("hold_thread.py")), str(pid)]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as holder:
            try:
                assert holder.stdout and holder.stdout.readline() == b"held\n"
                os.kill(pid, signal.SIGSTOP)
                member = etcd_addresses(local.dir)[1:2]
                eventually(lambda: not etcdctl(local.dir, member, "get", "key"), "it hangs")
                local.up()
            finally:
                holder.kill()


def test_an_up_that_fails_to_add_hosts_leaves_the_fleet_its_quorum():
    """It has given etcd two more voters by then, and one new host has registered."""
    with LocalFleet("1GiB", threads=1) as local:
        obstacle = local.dir / "hosts/h2"
        obstacle.touch()
        assert "h2 stopped" in local.run("up", "--hosts=3").stderr
        with local.connect(patience=30) as fleet:
            registered = [host.name for host in fleet.hosts()]
        assert local.run("up").returncode == 0
        assert [host["name"] for host in local.json("hosts") if host["serving"]] == registered
        local.down()
        obstacle.unlink()
        assert len(local.json("up", "--hosts=3")["hosts"]) == 3

"""Inputs cannot fill etcd, and one that is full anyway is brought back with no operator."""

import os
import time
from collections.abc import Iterator
from contextlib import suppress
from itertools import count

import grpc
import pytest
from outages import etcd_addresses, etcdctl, kill, log_of
from waiting import eventually

import coppice
from coppice.fleet_folder import CHANNEL_OPTIONS
from coppice.local import LocalFleet

QUOTA = 32 << 20


@pytest.fixture
def local() -> Iterator[LocalFleet]:
    local = LocalFleet("4GiB", hosts=3, threads=2)
    try:
        local.json("up", f"--etcd-quota={QUOTA}", "--hosts=3", "--memory=4GiB", "--threads=2")
        yield local
    finally:
        local.__exit__()


def succeeds(call) -> bool:
    with suppress(coppice.DiskFull):
        call()
        return True
    return False


def connect_to_etcd(local: LocalFleet) -> grpc.Channel:
    tls = [(local.dir / f"tls/etcd/{name}.pem").read_bytes() for name in ("ca", "key", "cert")]
    credentials = grpc.ssl_channel_credentials(*tls)
    return grpc.secure_channel(etcd_addresses(local.dir)[0], credentials, CHANNEL_OPTIONS[:1])


def put_foreign_key(etcd: grpc.Channel, number: int) -> None:
    # A PutRequest, with a key of 10 bytes and a value of 64 KiB.
    put = b"\x0a\x0a" + b"other/%04d" % number + b"\x12\x80\x80\x04" + bytes(1 << 16)
    etcd.unary_unary("/etcdserverpb.KV/Put")(put)


def fill(local: LocalFleet) -> None:
    """Another program puts keys in etcd until that refuses."""
    with connect_to_etcd(local) as etcd:
        with pytest.raises(grpc.RpcError, match="space exceeded"):
            for i in count():
                put_foreign_key(etcd, i)


def top_up(local: LocalFleet, keys: int = 400) -> bool:
    """Whether that program's keys alone now take over three quarters of the quota.

    Free pages count towards etcd's alarm, so `fill` can end with much room to be regained.
    """
    listing = ["get", "--prefix", "--keys-only", "other/"]
    with connect_to_etcd(local) as etcd, suppress(grpc.RpcError):
        for i in range(etcdctl(local.dir, etcd_addresses(local.dir), *listing)["count"], keys):
            put_foreign_key(etcd, i)
        return True
    return False


def test_without_checkpoints_only_the_cluster_that_piles_up_inputs_is_refused(local):
    with local.connect() as fleet:
        root = fleet.create("minimal", clock="stepped", host="h0", history=0)
        hog, bystander, doomed = root.fork(3, hosts=["h0"])
        orphan = root.fork(1, hosts=["h2"])[0]
        sleeper = hog["m0"].start("sleep 1d")
        kill(local, "h2")

        confirmed = 0
        with pytest.raises(coppice.DiskFull, match=f"{hog.id}.*only 2 of the hosts are alive"):
            # Together these are twice the quota.
            for i in range(900):
                hog.exec("wc -c >> /run/sizes", stdin=os.urandom(15_000), request_id=f"random:{i}")
                confirmed += 1
                if i == 0:
                    assert orphan["m0"].exec("true").exit_code == 0 and orphan.host != "h2"

        assert bystander["m0"].exec("echo here").stdout == "here\n"
        bystander.fork(2)
        doomed.prune()
        sleeper.kill()
        assert not any("reached its quota" in log_of(local, host) for host in ("h0", "h1"))

        local.up()
        eventually(lambda: succeeds(lambda: hog.exec("true")), "a checkpoint has made room")
        kill(local, "h0")
        assert hog["m4"].read("/run/sizes").split() == [b"15000"] * confirmed


def test_large_inputs_go_to_the_store_before_their_cluster_is_refused(local):
    with local.connect() as fleet:
        hog = fleet.create("minimal", clock="stepped")
        for _ in range(100):  # Ten times its share.
            hog.exec("wc -c >> /run/sizes", stdin=os.urandom(15_000))
        kill(local, hog.host)
        assert hog["m4"].read("/run/sizes").split() == [b"15000"] * 100


def test_one_that_another_program_has_filled_takes_prunes_and_failover(local):
    members = etcd_addresses(local.dir)
    with local.connect() as fleet:
        root = fleet.create("minimal", clock="stepped", host="h0")
        first = root["m0"].exec("echo saved | tee /run/note", request_id="note")
        group = root.fork(8, hosts=["h0"])
        ballast = ["get", "--prefix", "--keys-only", "coppice/ballast/"]
        eventually(lambda: etcdctl(local.dir, members, *ballast).get("count") == 16, "it is laid")
        fill(local)

        assert len(group[1:].prune()) == 7
        eventually(lambda: top_up(local), "the other program's keys leave no room")
        eventually(lambda: not succeeds(lambda: root.fork(1, paused=True)), "forks are refused")
        with pytest.raises(coppice.DiskFull, match="etcd holds"):
            root.exec("true")
        assert root["m0"].exec("echo saved | tee /run/note", request_id="note") == first
        assert "Forks and commands are refused" in local.run("doctor").stdout
        kill(local, "h0")
        eventually(lambda: "h0" not in {each.host for each in fleet.list()}, "others adopt them")

        assert etcdctl(local.dir, members, "del", "--prefix", "other/")["deleted"] > 0
        eventually(lambda: succeeds(lambda: group[0].exec("true")), "commands are taken again")
        assert group[0]["m0"].read("/run/note") == b"saved\n"
        local.up()
        eventually(lambda: fleet.check().problems == [], "all is well")


def test_one_clients_forks_leave_room_for_the_commands_of_others():
    local = LocalFleet()
    try:
        local.json("up", "--etcd-quota=16MiB", "--memory=16GiB", "--threads=2")
        with local.connect() as fleet:
            root = fleet.create("minimal", clock="stepped")
            [bystander] = root.fork(1)
            labels = {"padding": "x" * 1000}
            for _ in range(64):  # Together these are the whole quota.
                time.sleep(0.2)  # Hosts measure etcd twice a second, and its alarm is another case.
                if not succeeds(lambda: root.fork(256, paused=True, labels=labels)):
                    break
            # A refusal that a compaction would end is not the bug.
            eventually(lambda: succeeds(lambda: bystander.exec("true")), "the bystander runs", 10)
            fleet.create("minimal", clock="stepped").fork(48, paused=True)
    finally:
        local.__exit__()


@pytest.mark.xfail(
    reason="etcd applies every write that it has admitted, so a burst can pass the ballast too",
    raises=AssertionError,
    strict=False,
)
def test_one_that_a_burst_has_filled_takes_writes_again():
    local = LocalFleet()
    try:
        local.json("up", "--etcd-quota=16MiB", "--memory=4GiB", "--threads=2")
        with connect_to_etcd(local) as etcd:
            put = etcd.unary_unary("/etcdserverpb.KV/Put")
            # PutRequests, with keys of 10 bytes and values of 1 MiB.
            value = b"\x12\x80\x80\x40" + bytes(1 << 20)
            burst = [put.future(b"\x0a\x0aother/%04d" % i + value) for i in range(200)]
            assert any([each.exception() for each in burst])
        verdicts = "takes writes again", "is still full"
        eventually(lambda: any(each in log_of(local, "h0") for each in verdicts), "it is answered")
        assert verdicts[1] not in log_of(local, "h0")
    finally:
        local.__exit__()

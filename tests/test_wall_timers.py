"""What a host counts in wall time for a cluster goes on at the cluster's next owner."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, nullcontext

import pytest
from endless import SLEEP, cancels, now_ns
from etcd_relay import EtcdRelay
from outages import Wire, joined, kill, paused, stopped
from test_fleet import Pinned
from waiting import PATIENCE_S, eventually

import coppice
from coppice import arguments
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api

WAYS = ["move", "restart", "failover"]


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    env = {"COPPICE_PLANT": "placement.lenient", "COPPICE_REBALANCE": "off"}
    with LocalFleet(memory="1GiB", hosts=3, threads=2, env=env) as local:
        yield local


def change_owner(local: LocalFleet, cluster: coppice.Cluster, way: str) -> None:
    cluster.status()
    if way == "move":
        cluster.move("h2" if cluster.host == "h1" else "h1")
        return
    kill(local, cluster.host)
    if way == "failover":
        cluster.status()
    local.up()


@pytest.mark.parametrize("way", WAYS)
def test_a_clock_that_has_idled_out_stays_stopped(local, fleet, way):
    cluster = fleet.create("minimal", idle=1, host="h1")
    cluster["m0"].exec("true").check()
    eventually(lambda: cluster.status().activity.idle, "its clock stops")
    stopped = cluster.status().moment
    for _ in range(2 if way == "move" else 1):
        change_owner(local, cluster, way)
        eventually(lambda: cluster.status().activity.idle, "its clock is stopped")
        assert cluster.status().moment == stopped

    def runs_when_used() -> bool:
        cluster["m0"].console()  # A use that is no input.
        return now_ns(cluster) > stopped.instant_ns

    eventually(runs_when_used, "it goes on from there")


@pytest.mark.parametrize("way", WAYS)
def test_a_streaming_task_is_ended_at_its_deadline(local, fleet, way):
    cluster = fleet.create("minimal", clock="stepped", host="h1")

    def start(allowed_s: int) -> None:
        request = api.StartRequest(
            request_id=arguments.request_id(),
            target=api.Target(cluster=cluster.id, machine="m0"),
            task=arguments.command(SLEEP, None, None, None),
            deadline=api.Deadline(allowed_us=allowed_s * 10**6),
        )
        fleet._connection.call("Start", request, api.StartReply, [cluster._record])

    start(3600)
    start(6)
    change_owner(local, cluster, way)
    [cancel] = eventually(lambda: cancels(cluster), "a task is ended")
    assert "deadline of 6 s" in cancel


def test_an_outage_of_etcd_does_not_count_towards_the_timeout_of_a_stream():
    with LocalFleet("2GiB", threads=2) as own, own.connect() as fleet, ThreadPoolExecutor() as pool:
        writing, reading = fleet.create("minimal").fork(2)
        reader = reading["m0"].start("cat", timeout=12)
        reader.write("one ")
        writer = writing["m0"].start("sleep 2; head -c 1M /dev/zero", timeout=12)
        written = pool.submit(writer.wait)
        kill(own, "etcd1", "etcd2")

        def finish_input() -> coppice.Result:
            reader.write("two")
            return reader.wait()

        read = pool.submit(finish_input)
        time.sleep(16)
        own.up()
        assert (written.result().timed_out, read.result().timed_out) == (False, False)
        assert (len(written.result().stdout), read.result().stdout) == (1 << 20, "one two")


@pytest.mark.xfail(reason="its host cannot tell why it is silent", raises=TimeoutError, strict=True)
def test_an_outage_of_its_client_does_not_count_towards_the_timeout_of_a_stream(local, fleet):
    cluster = fleet.create("minimal")
    with (
        closing(Wire(cluster._record.host_address)) as wire,
        coppice.Fleet(Pinned(local, wire.address)) as far,
    ):
        writer = far.get(cluster.id)["m0"].start("head -c 4M /dev/zero", timeout=2)
        wire.cut = {"requests", "replies"}
        with ThreadPoolExecutor() as pool:
            written = pool.submit(writer.wait)
            cluster["m1"].exec("sleep 3")
            wire.cut = set()
    if written.result().timed_out:
        raise TimeoutError("the command needed a fraction of its timeout")


def test_a_clock_that_is_behind_does_not_race_through_the_timeout_of_a_stream():
    with LocalFleet("2GiB", threads=2) as own, own.connect() as fleet:
        [host] = fleet.hosts()
        cluster = fleet.create("minimal")
        writer = cluster["m0"].start("sleep 1; head -c 1M /dev/zero", timeout=12)
        with stopped(host.pid, host.engine_pid):
            time.sleep(12)
        time.sleep(3)
        result = writer.wait()
        assert (result.timed_out, len(result.stdout)) == (False, 1 << 20)


def test_nor_does_it_race_through_that_of_a_stream_that_waits_for_input():
    with LocalFleet("2GiB", threads=2) as own, own.connect() as fleet:
        [host] = fleet.hosts()
        cluster = fleet.create("minimal")
        reader = cluster["m0"].start("cat", timeout=12)
        reader.write("one ")
        assert reader.read() is not None
        with stopped(host.pid, host.engine_pid):
            time.sleep(12)
        time.sleep(3)
        reader.write("two")
        result = reader.wait()
        assert (result.timed_out, result.stdout) == (False, "two")


@pytest.mark.parametrize("fault", ["killed", "paused"])
def test_a_wait_for_copies_of_its_input_does_not_count_towards_a_timeout(fault):
    with LocalFleet("1GiB", hosts=3, threads=2) as own, own.connect() as fleet:
        cluster = fleet.create("minimal", host="h0")
        reader = cluster["m0"].start("wc -c", timeout=6000)
        reader.write("x")
        began_s, began_ns = time.monotonic(), now_ns(cluster)
        if fault == "killed":
            kill(own, "h1")
        with paused(own, "h1") if fault == "paused" else nullcontext():
            reader.write(bytes(100_000))  # It waits until that host's lease has lapsed.
            guest_s = (now_ns(cluster) - began_ns) / 1e9
            assert guest_s < time.monotonic() - began_s - 1
        assert reader.wait().stdout == "100001\n"


class SlowEtcd(EtcdRelay):
    delay_s = 0.0

    def _pass_on(self, method, request, context):
        time.sleep(self.delay_s if method.endswith("/Txn") else 0)
        return super()._pass_on(method, request, context)


def test_neighbours_that_wait_for_a_slow_etcd_stop_no_clock():
    env = {"COPPICE_REBALANCE": "off"}
    with (
        LocalFleet("1GiB", threads=1, env=env) as own,
        SlowEtcd(own) as etcd,
        joined(own, "x", [etcd.address], env),
        own.connect() as fleet,
        ThreadPoolExecutor() as pool,
    ):
        cluster = fleet.create("minimal", host="x")
        neighbours = cluster.fork(4, clock="stepped", hosts=["x"])
        cluster["m0"].start("cat", timeout=6000).write("once")
        etcd.delay_s = 0.3
        command = pool.submit(cluster["m1"].exec, "sleep 5", deadline=PATIENCE_S)

        def keep_busy(neighbour: coppice.Cluster) -> None:
            while not command.done():
                neighbour["m0"].exec("true")

        for each in neighbours:
            pool.submit(keep_busy, each)
            time.sleep(0.15)
        assert command.result().ok

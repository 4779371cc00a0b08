"""Deadlines and cancellations reach a cluster through any host, and follow it to another."""

import base64
import signal
import time
from collections.abc import Iterator
from typing import Any

import endless
import pytest
from endless import SLEEP, YEAR_S, cancels, is_sleeping, now_ns, stands_still
from outages import connect_to, etcd_addresses, etcdctl, kill, paused
from waiting import PATIENCE_S, eventually

import coppice
from coppice import arguments, errors
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    with LocalFleet(memory="3GiB", hosts=4, threads=2) as local:
        yield local


@pytest.fixture
def pair(fleet) -> coppice.Group:
    """Stepped siblings on h1 and h2."""
    return fleet.create("minimal", clock="stepped").fork(2, hosts=["h1", "h2"])


def relayed(local: LocalFleet, method: str, request, **options):
    """Starts a call at h0, which owns neither sibling."""
    connection = connect_to(local, "h0")._connection
    channel = connection._channel(connection._choose())
    call: Any = channel.methods[method]
    return call.future(request, **options)


def endless_request(work: str, pair: coppice.Group, script: str = SLEEP):
    if work == "Advance":
        ids = [each.id for each in pair]
        return api.AdvanceRequest(request_id=pair[0].id, clusters=ids, duration_ns=YEAR_S * 10**9)
    targets = [api.Target(cluster=each.id, machine="m0") for each in pair]
    task = arguments.command(script, None, None, None)
    return api.ExecRequest(request_id=pair[0].id, targets=targets, task=task)


@pytest.mark.parametrize("work", ["Exec", "Advance"])
def test_a_relayed_call_moves_clocks_only_while_it_waits_and_ends_at_its_deadline(
    local, pair, work
):
    request = endless_request(work, pair)
    began_ns = now_ns(pair[0])
    call = relayed(local, work, request)
    for each in pair:
        endless.await_running(each, began_ns)
    call.cancel()
    eventually(lambda: all(map(stands_still, pair)), "their clocks have stopped")
    assert [cancels(each) for each in pair] == [[], []]

    request.deadline.allowed_us = 10**6
    call = relayed(local, work, request, timeout=PATIENCE_S)
    if work == "Advance":
        assert call.code().name == "DEADLINE_EXCEEDED" and "deadline of 1 s" in call.details()
    else:
        reasons = [result.end.error.reason for result in call.result().results]
        assert reasons == [api.Error.DEADLINE_EXCEEDED] * 2
    assert [len(cancels(each)) for each in pair] == [1, 1]


def test_ctrl_c_ends_a_command_on_every_host(local, pair):
    began_ns = now_ns(pair[0])
    with endless.client(local.dir, [each.id for each in pair], endless.CALLS["exec"]) as client:
        for each in pair:
            endless.await_running(each, began_ns)
        client.send_signal(signal.SIGINT)
        assert client.wait(endless.LATE_S) == -signal.SIGINT
    eventually(lambda: all(map(cancels, pair)), "both have been killed")
    assert not any(map(is_sleeping, pair))


def test_a_frozen_host_makes_no_group_late(local, pair):
    with paused(local, "h1"), pytest.raises(coppice.DeadlineExceeded, match="2 of 2"):
        pair.exec(SLEEP, "m0", deadline=1)
    assert not any(map(is_sleeping, pair))


def test_a_relay_follows_a_share_to_its_heir_while_another_still_runs(local, pair):
    began_ns = now_ns(pair[0])
    call = relayed(local, "Exec", endless_request("Exec", pair))
    endless.await_running(pair[0], began_ns)
    kill(local, "h1")
    try:
        endless.await_running(pair[0], now_ns(pair[0]))
    finally:
        call.cancel()
        local.up()


def test_after_a_failover_only_work_with_a_client_goes_on(local, fleet):
    """The relay's client retries only when the other host's share has ended, long afterwards."""
    base = fleet.create("minimal")
    pair = base.fork(2, hosts=["h1", "h2"])
    [orphan] = base.fork(1, hosts=["h1"], clock="stepped")
    script = "echo once >> /run/runs; until [ -e /run/go ]; do sleep 0.2; done; cat /run/runs"
    request = endless_request("Exec", pair, script)
    call = relayed(local, "Exec", request)
    for each in pair:
        eventually(lambda: each["m0"].exec("test -e /run/runs").ok, "it has begun")
    began_ns = now_ns(orphan)
    with endless.client(local.dir, [orphan.id], endless.CALLS["exec"]):
        endless.await_running(orphan, began_ns)
        kill(local, "h1")
    try:
        pair[0].status()
        assert stands_still(orphan)
        eventually(lambda: cancels(orphan), "the abandoned command has been killed")
        assert not is_sleeping(orphan)
        pair.exec("sleep 3; touch /run/go", "m0")
        call.exception()
        results = fleet._connection.call("Exec", request, api.ExecReply).results
        assert [(each.end.exit_code, each.stdout) for each in results] == [(0, b"once\n")] * 2
    finally:
        local.up()


def test_a_dead_host_whose_lease_ends_late_is_not_said_to_be_up(local, fleet):
    """If it were, a relay would give up on its shares. Nobody accuses a host that runs nothing."""
    cluster = fleet.create("minimal", paused=True, host="h3")
    members, key = etcd_addresses(local.dir), "coppice/tree/alive/h3"
    [alive] = etcdctl(local.dir, members, "get", key)["kvs"]
    value = base64.b64decode(alive.get("value", "")).decode()
    lease = f"{etcdctl(local.dir, members, 'lease', 'grant', '600')['ID']:x}"
    kill(local, "h3")
    try:
        assert etcdctl(local.dir, members, "put", f"--lease={lease}", key, value)
        ends = time.monotonic() + 9
        while time.monotonic() < ends:
            failure = relayed(local, "Digest", api.DigestRequest(clusters=[cluster.id])).exception()
            assert "h3" in failure.details() and not errors.is_owner_out_of_reach(failure)
    finally:
        etcdctl(local.dir, members, "lease", "revoke", lease)
        local.up()

"""A silent host loses its lease early. A false suspicion may cost time, and never an answer."""

import asyncio
import os
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager

import pytest
from outages import Wire, free_address, joined, kill, log_of, paused, pid_of, stopped
from test_copies import total
from test_failover import await_rejoining, note, notes, root_on
from test_speculation import connect_at
from waiting import eventually

import coppice
import coppice.aio
from coppice.local import LocalFleet

# Leases then last for an hour, so only an expulsion can move a cluster.
LONG_LEASE = {"COPPICE_TIMINGS": "lease=3600"}
HOSTS = "h0", "h1", "h2"


@contextmanager
def own_fleet() -> Iterator[tuple[LocalFleet, coppice.Fleet]]:
    with LocalFleet("2GiB", 3, 2, LONG_LEASE) as local, local.connect() as fleet:
        yield local, fleet


def count_in_logs(local: LocalFleet, text: str) -> int:
    return sum(log_of(local, name).count(text) for name in HOSTS)


@pytest.mark.parametrize("fate", ["killed", "frozen"])
def test_a_waiting_client_gets_its_answer_from_the_heir_and_the_host_comes_back(fate):
    with own_fleet() as (local, fleet):
        root = root_on(fleet, "h1")
        if fate == "killed":
            kill(local, "h1")
            note(root, "meanwhile")
            local.up()
        else:
            with paused(local, "h1"):
                note(root, "meanwhile")
        await_rejoining(local, "h1", starts=2)
        assert root.host != "h1"
        assert notes(root) == ["root", "meanwhile"]
        assert count_in_logs(local, "its lease was ended") == 1


@pytest.mark.parametrize("client", ["blocking", "asyncio"])
def test_a_client_leaves_a_frozen_host_without_waiting_for_a_ping(monkeypatch, client):
    monkeypatch.setitem(coppice.ping_timeout.FIRST_TIMEOUTS_MS, "usual", 3_600_000)
    script = "echo once >> /run/notes"

    async def ask_with_asyncio(local: LocalFleet, cluster_id: str) -> None:
        async with coppice.aio.connect(local.dir) as fleet:
            machine = (await fleet.get(cluster_id))["m0"]
            await machine.exec("true")
            with paused(local, "h1"):
                await machine.exec(script, deadline=120)

    with own_fleet() as (local, fleet):
        root = root_on(fleet, "h1")
        if client == "asyncio":
            asyncio.run(ask_with_asyncio(local, root.id))
        else:
            with paused(local, "h1"):
                root["m0"].exec(script, deadline=120)
        assert notes(root) == ["root", "once"]


def test_the_connections_of_a_process_share_one_watch_which_outlasts_any_of_them(monkeypatch):
    monkeypatch.setitem(coppice.ping_timeout.FIRST_TIMEOUTS_MS, "usual", 3_600_000)
    monkeypatch.setattr(coppice.host_watch, "_THREAD_LINGERS_S", 3600)  # Only closing ends it.

    def watchers() -> set[threading.Thread]:
        return {each for each in threading.enumerate() if each.name == "coppice-watch"}

    of_earlier_tests = watchers()
    with own_fleet() as (local, fleet):
        root = root_on(fleet, "h1")
        with ExitStack() as stack:
            for _ in range(8):
                stack.enter_context(local.connect()).list()
            assert len(watchers() - of_earlier_tests) == 1
        with paused(local, "h1"):
            root["m0"].exec("echo once >> /run/notes", deadline=120)
        assert notes(root) == ["root", "once"]
    eventually(lambda: watchers() <= of_earlier_tests, "the last to close ends the thread")


def test_the_command_line_leaves_it_too():
    script = "echo once >> /run/notes; until [ -e /run/go ]; do sleep 0.1; done"
    with own_fleet() as (local, fleet), ThreadPoolExecutor() as pool:
        root = fleet.create("minimal", host="h1")
        arguments = "exec", "--deadline=120", root.id, "m0", "--", "sh", "-c", script
        command = pool.submit(local.run, *arguments, env={"COPPICE_PLANT": "cli.long_ping"})
        root["m0"].exec("until [ -e /run/notes ]; do sleep 0.1; done")
        with paused(local, "h1"):
            root["m0"].exec("touch /run/go")
            assert command.result().returncode == 0, command.result().stderr
        assert notes(root) == ["once"]


def test_a_host_that_nobody_waits_for_keeps_its_clusters_through_a_pause():
    with own_fleet() as (local, fleet):
        root = root_on(fleet, "h1")
        with paused(local, "h1"):
            eventually(lambda: count_in_logs(local, "h1 is silent"), "it is suspected")
            time.sleep(3)
        assert notes(root) == ["root"]
        assert fleet.get(root.id).host == "h1"
        assert total(fleet, "hosts_accused") > 0


@pytest.mark.parametrize("cut", ["requests", "replies"])
def test_hosts_that_cannot_call_each_other_refute_every_accusation(cut):
    """Each of the two is accused again and again, while a client waits for it at the other."""
    with (
        LocalFleet("2GiB", 1, 1, LONG_LEASE) as local,
        closing(Wire(free_address())) as to_a,
        closing(Wire(free_address())) as to_b,
        joined(local, "a", env=LONG_LEASE, behind=to_a),
        joined(local, "b", env=LONG_LEASE, behind=to_b),
        local.connect() as fleet,
        connect_at(local, to_a.target) as direct,
        ThreadPoolExecutor() as pool,
    ):
        roots = [root_on(fleet, "a"), root_on(fleet, "b")]
        time.sleep(8)  # No host gives away clusters sooner after its start.

        def accusations_by_a() -> int:
            request = coppice.v1.coppice_pb2.HostsRequest(this_host_only=True)
            reply = direct._connection.call("Hosts", request, coppice.v1.coppice_pb2.HostsReply)
            return reply.hosts[0].counters["hosts_accused"]

        to_a.cut = to_b.cut = {cut}
        try:
            calls = [pool.submit(note, root, "waited") for root in roots]
            eventually(lambda: accusations_by_a() >= 6, "b has been accused for a while")
        finally:
            to_a.cut = to_b.cut = set()
        for call in calls:
            call.result()
        assert [notes(root) for root in roots] == [["root", "waited"]] * 2
        assert sorted(each.host for each in fleet.list()) == ["a", "b"]
        assert total(fleet, "hosts_expelled") == 0


def test_a_pause_of_every_host_moves_nothing():
    with own_fleet() as (local, fleet), ThreadPoolExecutor() as pool:
        group = root_on(fleet, "h0").fork(3, hosts=list(HOSTS))
        before = {each.id: each.host for each in fleet.list()}
        for round_ in range(3):
            with stopped(*(pid_of(local, name) for name in HOSTS)):
                call = pool.submit(group.exec, f"echo {round_} >> /run/notes", "m0")
                time.sleep(2)
            call.result()
        assert [notes(each) for each in group] == [["root", "0", "1", "2"]] * 3
        assert {each.id: each.host for each in fleet.list()} == before


def test_hosts_with_far_more_work_than_cores_do_not_fail_over():
    """All the fleet's processes share one CPU, and each host has four clusters that compute."""
    cpus = os.sched_getaffinity(0)
    with ThreadPoolExecutor(1) as pinned:
        pinned.submit(os.sched_setaffinity, 0, {max(cpus)}).result()
        local = pinned.submit(LocalFleet("2GiB", 3, 4).__enter__).result()
    try:
        with local.connect() as fleet:
            group = root_on(fleet, "h0").fork(12, hosts=list(HOSTS))
            with pytest.raises(coppice.DeadlineExceeded):
                group.exec("while :; do :; done", "m0", deadline=15)
            assert total(fleet, "hosts_expelled") == 0
    finally:
        local.__exit__()

"""A call whose client was told of a failure, or has died, never undoes a later call."""

import asyncio
import os
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from command import spawn
from endless import cancels
from outages import kill, paused
from waiting import eventually

import coppice
from coppice.arguments import Clock
from coppice.local import LocalFleet

PAIR = Path(__file__).parent / "audit/pair"
OLD = os.urandom(15 << 20)
NEW = b"confirmed\n"
# The agent takes no input until m1 answers. The busy loop keeps a stepped clock from racing ahead.
HOLD_AGENT = """(sleep 0.1; kill -STOP $PPID; while :; do :; done &
    until ping -c 1 -W 0.2 m1; do :; done; kill $!; sleep 1; kill -CONT $PPID) >/dev/null 2>&1 &"""
# It acts once a later command has run.
LATE = "touch /root/begun; until test -e /root/go; do sleep 0.05; done; echo late >/root/data"
LATER = "echo confirmed >/root/data; touch /root/go; sleep 1; cat /root/data"
# It stands in for the agent's file tool, and unpacks only once a later command has run.
LATE_UNPACKER = """#!/bin/bash
test "$1" != unpack || until test -e /root/go; do sleep 0.05; done
exec -a "$0" /root/coppice-files "$@"
"""


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    with LocalFleet("2GiB", threads=2, env={"COPPICE_TIMINGS": "abandoned_after=12"}) as local:
        yield local


def held_cluster(fleet: coppice.Fleet, clock: Clock = "stepped") -> coppice.Cluster:
    """A write to m0 stays half done until `heal`."""
    cluster = fleet.create(PAIR, clock)
    cluster.partition("m0", "m1")
    cluster["m0"].exec(HOLD_AGENT).check()
    cluster.advance(0.2)
    return cluster


def crash_once_begun(local: LocalFleet, cluster: coppice.Cluster, inputs_before: int) -> None:
    """Reading the history also records it."""
    eventually(lambda: len(cluster.history()) > inputs_before, "the call's task has begun")
    kill(local, "h0")


@pytest.mark.parametrize(
    "clock, later",
    [("stepped", "write"), ("stepped", "command"), ("stepped", "fork"), ("live", "write")],
)
def test_a_write_that_failed_does_not_undo_another_clients_call(local, fleet, clock, later):
    cluster = held_cluster(fleet, clock)
    before = len(cluster.history())
    with local.connect(patience=0.5) as hasty, ThreadPoolExecutor() as threads:
        write = threads.submit(hasty.get(cluster.id)["m0"].write, "/root/data", OLD)
        crash_once_begun(local, cluster, before)
        assert isinstance(write.exception(), coppice.Unavailable)
    local.up()
    cluster.heal()

    if later == "fork":
        [cluster] = cluster.fork(1)
    if later == "command":
        cluster["m0"].exec("echo confirmed >/root/data").check()
    else:
        cluster["m0"].write("/root/data", NEW)
    cluster.advance(4)
    assert cluster["m0"].read("/root/data")[:20] == NEW


def test_a_write_whose_client_comes_back_is_not_harmed_by_a_call_that_came_first(local, fleet):
    cluster = held_cluster(fleet)
    before = len(cluster.history())
    with local.connect() as other, ThreadPoolExecutor() as threads:
        write = threads.submit(other.get(cluster.id)["m0"].write, "/root/data", OLD)
        crash_once_begun(local, cluster, before)
        command = threads.submit(cluster["m0"].exec, "true")
        local.up()
        cluster.heal()
        assert command.result().ok and write.result() is None
    assert cluster["m0"].read("/root/data") == OLD and not cancels(cluster)


def test_the_folder_of_a_killed_cp_does_not_undo_a_later_write(local, fleet, tmp_path):
    """The first piece of its archive has the file, and the rest never comes."""
    (tmp_path / "folder").mkdir()
    (tmp_path / "folder/a").write_text("old\n")
    (tmp_path / "folder/b").write_bytes(os.urandom(20 << 20))
    cluster = fleet.create(PAIR, "stepped")
    cluster["m0"].write("/root/wrapper", LATE_UNPACKER, mode=0o755)
    tool = "/run/coppice/coppice-files"
    cluster["m0"].exec(f"cp {tool} /root && mount --bind /root/wrapper {tool}").check()
    before = len(cluster.history())  # A look at the path and the start come before the first piece.
    with spawn(local, "cp", tmp_path / "folder", f"{cluster.id}:m0:/root") as copy:
        eventually(lambda: len(cluster.history()) >= before + 3, "its first piece has entered")
        copy.kill()
    cluster["m0"].write("/root/folder/a", NEW)
    cluster["m0"].exec("touch /root/go; sleep 2").check()
    assert cluster["m0"].read("/root/folder/a") == NEW


@pytest.mark.parametrize(
    "clock, options",
    [("stepped", "--deadline=6"), ("stepped", "--patience=0.5"), ("live", "--patience=0.5")],
)
def test_a_command_that_failed_with_its_host_does_not_act_after_a_later_one(
    local, fleet, clock, options
):
    cluster = fleet.create(PAIR, clock)
    before = len(cluster.history())
    with spawn(local, "exec", options, cluster.id, "m0", LATE, stderr=subprocess.PIPE) as first:
        crash_once_begun(local, cluster, before)
        assert first.wait() == 125
    local.up()
    assert cluster["m0"].exec(LATER).stdout == "confirmed\n"
    [cancel] = cancels(cluster)
    assert ("deadline" in cancel) == ("deadline" in options)


def test_a_connection_ends_its_own_failed_command_before_its_next_call(local, fleet):
    """So that call need not wait until the command counts as abandoned."""
    cluster = fleet.create(PAIR, "stepped")
    before = len(cluster.history())
    with local.connect(patience=0.5) as hasty, ThreadPoolExecutor() as threads:
        machine = hasty.get(cluster.id)["m0"]
        first = threads.submit(machine.exec, LATE)
        crash_once_begun(local, cluster, before)
        assert isinstance(first.exception(), coppice.Unavailable)
        local.up()
        cluster.status()
        assert machine.exec(LATER).stdout == "confirmed\n"
    [cancel] = cancels(cluster)
    assert "client had gone" not in cancel


def test_a_command_that_its_caller_can_repeat_outlasts_later_calls(local, fleet):
    cluster = fleet.create(PAIR, "stepped")
    before = len(cluster.history())
    with local.connect(patience=0.5) as hasty, ThreadPoolExecutor() as threads:
        first = threads.submit(hasty.get(cluster.id)["m0"].exec, LATE, request_id=cluster.id)
        crash_once_begun(local, cluster, before)
        assert isinstance(first.exception(), coppice.Unavailable)
    local.up()
    cluster["m0"].exec("touch /root/go").check()
    assert cluster["m0"].exec(LATE, request_id=cluster.id).ok


def test_a_frozen_host_does_not_keep_a_groups_cancellation_from_another():
    async def main(local: LocalFleet, watcher: coppice.Fleet) -> None:
        async with coppice.aio.connect(local.dir) as fleet:
            base = await fleet.create(PAIR, paused=True, host="h1")
            group = await base.fork(2, clock="live", hosts=["h0", "h1"])
            healthy = watcher.get(group[1].id)
            call = asyncio.create_task(group.exec(LATE, "m0"))
            while not (await asyncio.to_thread(healthy["m0"].exec, "test -e /root/begun")).ok:
                assert not call.done()
            with paused(local, group[0].host):
                call.cancel()
                with suppress(asyncio.CancelledError):
                    await call
                assert healthy["m0"].exec(LATER).stdout == "confirmed\n"
                [cancel] = cancels(healthy)
                assert "client had gone" not in cancel

    with LocalFleet("1GiB", hosts=2, threads=1) as local, local.connect() as watcher:
        asyncio.run(main(local, watcher))

"""A request that was held up somewhere takes no effect once its client has been answered."""

import io
import asyncio
import os
import signal
import time
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing, contextmanager
from typing import Any

import grpc
import pytest
from endless import LATE_S
from etcd_relay import EtcdRelay
from outages import Wire, connect_to, etcd_addresses, etcdctl, free_address, joined, kill, log_of
from test_fleet import Pinned
from waiting import PATIENCE_S, eventually, is_stopped

import coppice
from coppice import archives
import coppice.aio
from coppice.fleet_folder import CHANNEL_OPTIONS, FleetFolder
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api

FREEZE_IN_A_PRUNE = {"COPPICE_FREEZE_AT": "prune.received"}
PADDING = "x" * 480  # Longer than all else that a channel sends.
LONG_SIDE = ["m0"] * 120  # So is this.


@pytest.fixture
def local() -> Iterator[LocalFleet]:
    with LocalFleet("4GiB", threads=2) as local:
        yield local


def address_of(fleet: coppice.Fleet, host: str) -> str:
    return next(each.address for each in fleet.hosts() if each.name == host)


@contextmanager
def sent(local: LocalFleet, address: str, request: Any, attempt: int = 0) -> Iterator[Any]:
    """One attempt, whose host never learns that the client has given up on it."""
    credentials = FleetFolder(local.dir).credentials()
    with grpc.secure_channel(address, credentials, CHANNEL_OPTIONS[:1]) as channel:
        method = request.DESCRIPTOR.name.removesuffix("Request")
        call: Any = channel.unary_unary(f"/coppice.v1.Coppice/{method}")
        headers = [("coppice-attempt", str(attempt))]
        yield call.future(request.SerializeToString(), PATIENCE_S, metadata=headers)


def test_a_refused_prune_is_not_carried_out_by_a_host_that_was_paused(local):
    with local.connect() as fleet, joined(local, "x", env=FREEZE_IN_A_PRUNE) as x:
        cluster = fleet.create("minimal", paused=True, host="h0")
        cluster.protect()
        request = api.PruneRequest(request_id="once", clusters=[cluster.id])
        with sent(local, address_of(fleet, "x"), request) as first:
            eventually(lambda: is_stopped(x.pid), "x has read the request")
            with pytest.raises(coppice.Protected):
                cluster.prune(request_id="once")
            cluster.unprotect()
            os.kill(x.pid, signal.SIGCONT)
            assert first.code() == grpc.StatusCode.UNAVAILABLE
        assert fleet.list() == [cluster]
        assert cluster.prune(request_id="once") == [cluster.id]


def test_the_client_has_the_refusal_of_a_repeat_recorded(local):
    def requests() -> int:
        members = etcd_addresses(local.dir)
        found = eventually(
            lambda: etcdctl(local.dir, members, "get", "--prefix", "coppice/tree/request/"),
            "etcd answers",
        )
        return int(found.get("count", 0))

    with local.connect() as fleet:
        cluster = fleet.create("minimal", paused=True)
        cluster.protect()
        before = requests()
        cluster._record.host_address = free_address()  # The first attempt goes there.
        with pytest.raises(coppice.Protected):
            cluster.prune()
        assert requests() == before + 1


def test_an_update_that_was_cut_off_does_not_undo_a_later_one(local):
    with local.connect() as fleet, EtcdRelay(local) as relay, joined(local, "x", [relay.address]):
        cluster = fleet.create("minimal", paused=True, host="h0")
        write = relay.hold(b"coppice/tree/request/step-7")
        with connect_to(local, "x") as at_x:
            group = at_x.group([at_x.get(cluster.id)])
            group[0]._record.host_address = address_of(fleet, "x")
            with pytest.raises(coppice.Unavailable):
                group.unprotect(request_id="step-7")
        cluster.unprotect(request_id="step-7")
        cluster.protect()
        # As the collector would, ten minutes later.
        assert etcdctl(local.dir, etcd_addresses(local.dir), "del", "coppice/tree/request/step-7")

        assert not write.deliver()
        with connect_to(local, "x", patience=PATIENCE_S) as at_x:
            at_x.drain("x", undo=True)  # It is written after whatever x had begun.
        assert fleet.get(cluster.id).protected


def test_a_drain_that_was_cut_off_does_not_follow_its_undoing(local):
    with local.connect() as fleet, EtcdRelay(local) as relay, joined(local, "x", [relay.address]):
        write = relay.hold(b"coppice/tree/drained/h0")
        with connect_to(local, "x") as at_x, pytest.raises(coppice.Unavailable):
            at_x.drain("h0")
        write.await_arrival()
        fleet.drain("h0", undo=True)

        assert not write.deliver()
        with connect_to(local, "x", patience=PATIENCE_S) as at_x:
            at_x.drain("x", undo=True)  # It is written after whatever x had begun.
        assert not any(each.drained for each in fleet.hosts())


def test_a_refused_command_is_not_run_when_another_host_passes_it_on_late(local):
    with local.connect() as fleet, closing(Wire(free_address())) as wire:
        with joined(local, "x", behind=wire):
            cluster = fleet.create("minimal", clock="stepped", paused=True, host="x")
            target = api.Target(cluster=cluster.id, machine="m0")
            request = api.ExecRequest(request_id="random:1", targets=[target])
            request.task.command.argv.extend(["touch", "/run/late"])
            resume = api.UpdateRequest(clusters=[cluster.id], paused=False)
            h0 = address_of(fleet, "h0")

            wire.cut = {"requests"}
            with sent(local, h0, request) as first:
                with sent(local, wire.target, request, attempt=1) as second:
                    assert second.code() == grpc.StatusCode.FAILED_PRECONDITION
                with sent(local, wire.target, resume) as resumed:
                    resumed.result()
                wire.cut = set()
                assert first.code() == grpc.StatusCode.UNAVAILABLE
            assert cluster["m0"].exec("test -e /run/late").exit_code == 1


def test_a_running_group_command_reaches_its_last_member_though_its_host_lost_a_lease(local):
    with local.connect() as fleet, joined(local, "x") as x:
        root = fleet.create("minimal", host="h0")
        [far] = root.fork(1, hosts=["x"])
        x.kill()
        targets = [api.Target(cluster=each.id, machine="m0") for each in (root, far)]
        request = api.ExecRequest(request_id="random:1", targets=targets)
        script = "touch /run/begun; until [ -e /run/end ]; do sleep 0.1; done"
        request.task.command.argv.extend(["sh", "-c", script])

        def has_begun(cluster: coppice.Cluster) -> bool:
            return cluster["m0"].exec("test -e /run/begun").exit_code == 0

        with sent(local, address_of(fleet, "h0"), request) as call:
            eventually(lambda: has_begun(root), "it runs in one")
            assert etcdctl(local.dir, etcd_addresses(local.dir), "del", "coppice/tree/alive/h0")
            eventually(lambda: has_begun(far) or call.done(), "it runs in the other")
            for each in (root, far):
                each["m0"].exec("touch /run/end").check()
            assert call.code() == grpc.StatusCode.OK


@contextmanager
def given_up_on_its_way(
    local: LocalFleet,
    cluster_id: str,
    call: Callable[[coppice.aio.Cluster], Awaitable[object]],
    watch_s: float = LATE_S,
) -> Iterator[Callable[[Callable[[coppice.aio.Cluster], Awaitable[object]]], None]]:
    """The call's request reaches its host after the block, and the news that its client has gone
    never does. Within the block, the same client can make other calls, by a sound connection."""
    [address] = FleetFolder(local.dir).endpoints()

    async def give_up() -> tuple[coppice.aio.Fleet, coppice.aio.Cluster]:
        fleet = await coppice.aio.connect(local.dir)
        cluster = await fleet.get(cluster_id)
        cluster._record.host_address = near.address
        await fleet._connection.call("List", api.ListRequest(), api.ListReply, [cluster._record])

        far.cut = {"requests"}
        whole = near.carried_bytes["requests"] + len(PADDING)
        task = asyncio.ensure_future(call(cluster))
        await asyncio.to_thread(
            lambda: eventually(lambda: near.carried_bytes["requests"] >= whole, "it is on its way")
        )
        near.cut = {"requests"}
        task.cancel()
        cluster._record.host_address = address
        await asyncio.gather(task, return_exceptions=True)
        return fleet, cluster

    def call_later(later: Callable[[coppice.aio.Cluster], Awaitable[object]]) -> None:
        loop.run_until_complete(later(cluster))

    # The request waits on the far stretch of the way, and its cancellation on the near one.
    with (
        closing(Wire(address)) as far,
        closing(Wire(far.address)) as near,
        closing(asyncio.new_event_loop()) as loop,
    ):
        fleet, cluster = loop.run_until_complete(give_up())
        try:
            yield call_later
            before, watch_until = answers(local), time.monotonic() + watch_s
            far.cut = set()
            while answers(local) == before and time.monotonic() < watch_until:
                time.sleep(0.05)  # A client that has closed its connection may take it along.
        finally:
            loop.run_until_complete(fleet.close())


def answers(local: LocalFleet) -> int:
    """How many calls the host has logged: those that changed something, or failed."""
    return log_of(local, "h0").count('"answered"')


def unprotect(cluster: coppice.aio.Cluster) -> Awaitable[None]:
    return cluster._update(is_protected=False, labels={"padding": PADDING})


def partition(request_id: str | None) -> Callable[[coppice.aio.Cluster], Awaitable[None]]:
    return lambda cluster: cluster.partition(LONG_SIDE, request_id=request_id)


def test_an_update_that_its_client_gave_up_on_the_way_does_not_undo_a_later_one(local):
    with local.connect() as fleet:
        cluster = fleet.create("minimal", paused=True)
        cluster.protect()
        with given_up_on_its_way(local, cluster.id, unprotect):
            cluster.protect()
        assert fleet.get(cluster.id).protected, "the older request took effect last"


@pytest.mark.parametrize("request_id", [None, "chosen"])
def test_a_fault_that_its_client_gave_up_on_the_way_does_not_follow_its_healing(local, request_id):
    with local.connect() as fleet:
        cluster = fleet.create("minimal", paused=True)
        with given_up_on_its_way(local, cluster.id, partition(request_id)) as call_later:
            call_later(lambda same: same.heal())
        assert not cluster.faults(), "the older request took effect last"
        if request_id:
            with connect_to(local, "h0") as anew:
                anew.get(cluster.id).partition(LONG_SIDE, request_id=request_id)
            assert cluster.faults()


def test_a_fault_that_was_given_up_on_the_way_does_not_follow_another_clients_healing(local):
    with local.connect() as fleet:
        cluster = fleet.create("minimal", paused=True)
        with given_up_on_its_way(local, cluster.id, partition(None)):
            cluster.heal()
        assert not cluster.faults()


@pytest.mark.parametrize("kind", ["file", "folder"])
def test_the_end_of_an_upload_that_was_given_up_does_not_follow_a_later_write(
    local, kind, tmp_path
):
    task, content = {"write_file": {"path": "/run/note", "mode": 0o644}}, PADDING.encode()
    if kind == "folder":
        (tmp_path / "note").write_text(PADDING)
        list(archives.pack(tmp_path, archive := io.BytesIO()))
        task, content = {"write_folder": {"path": "/run"}}, archive.getvalue()

    def finish_old(cluster: coppice.aio.Cluster) -> Awaitable[object]:
        request = api.SendRequest(
            request_id="random:end",
            target=start.target,
            task_id=started.task_id,
            stdin=content,
            close_stdin=True,
        )
        return cluster._connection.call("Send", request, api.SendReply, [cluster._record])

    with local.connect() as fleet:
        cluster = fleet.create("minimal", clock="stepped")
        start = api.StartRequest(
            request_id="random:old",
            target=api.Target(cluster=cluster.id, machine="m0"),
            task=task,
        )
        started = fleet._connection.call("Start", start, api.StartReply, [cluster._record])
        with given_up_on_its_way(local, cluster.id, finish_old):
            cluster["m0"].write("/run/note", "new")
        cluster.advance(1)
        assert cluster["m0"].read("/run/note") == b"new"


@pytest.mark.parametrize("route", ["to its owner", "through another host", "across a move"])
def test_a_command_that_was_given_up_on_the_way_does_not_follow_the_command_lines(local, route):
    def write_old(cluster: coppice.aio.Cluster) -> Awaitable[object]:
        """As a client that is cut off for good, and so cannot cancel it."""
        target = api.Target(cluster=cluster.id, machine="m0")
        request = api.ExecRequest(request_id="random:old", targets=[target])
        request.task.command.argv.extend(["sh", "-c", f"echo old > /run/note # {PADDING}"])
        return cluster._connection.call("Exec", request, api.ExecReply, [cluster._record])

    with local.connect() as fleet, joined(local, "x"):
        host = "h0" if route == "to its owner" else "x"
        cluster = fleet.create("minimal", clock="stepped", host=host)
        with given_up_on_its_way(local, cluster.id, write_old):
            done = local.run("exec", cluster.id, "m0", "--", "sh", "-c", "echo new > /run/note")
            assert done.returncode == 0, done.stderr
            if route == "across a move":
                cluster.move("h0")
        assert cluster["m0"].read("/run/note") == b"new\n"


def test_a_group_command_that_was_given_up_follows_no_later_one_after_a_failover(local):
    def write_old(cluster: coppice.aio.Cluster) -> Awaitable[object]:
        targets = [api.Target(cluster=each.id, machine="m0") for each in (root, far)]
        request = api.ExecRequest(request_id="random:old", targets=targets)
        request.task.command.argv.extend(["sh", "-c", f"echo old > /run/note; sleep 1d #{PADDING}"])
        return cluster._connection.call("Exec", request, api.ExecReply, [cluster._record])

    with local.connect() as fleet, joined(local, "x") as x:
        root = fleet.create("minimal", host="h0")
        [far] = root.fork(1, hosts=["x"], clock="stepped")
        with given_up_on_its_way(local, root.id, write_old, watch_s=30):
            far["m0"].exec("echo new > /run/note").check()
            x.kill()
            x.wait()
        assert far["m0"].read("/run/note") == b"new\n"


def test_a_group_command_that_is_overtaken_in_one_member_begins_there_while_it_runs_in_another(
    local,
):
    def has_begun(cluster: coppice.Cluster) -> bool:
        return cluster["m0"].exec("test -e /run/begun").exit_code == 0

    script = "echo once >> /run/begun; until [ -e /run/end ]; do sleep 0.1; done; cat /run/begun"
    with local.connect() as fleet, connect_to(local, "h0") as impatient, joined(local, "x"):
        root = fleet.create("minimal", host="h0")
        [far] = root.fork(1, hosts=["x"])
        group = impatient.group([impatient.get(root.id), impatient.get(far.id)])
        assert not has_begun(far)  # Which is an input that the other client has not heard of.
        with ThreadPoolExecutor() as threads:
            results = threads.submit(group.exec, script, machine="m0")
            try:
                eventually(lambda: has_begun(root) and has_begun(far), "it runs in both")
            finally:
                for each in (root, far):
                    each["m0"].exec("touch /run/end").check()
            assert [each.stdout for each in results.result()] == ["once\n"] * 2


def test_a_withdrawn_fault_that_waits_for_a_recovery_does_not_follow_its_healing(local):
    async def give_up_and_heal() -> None:
        fleet = await coppice.aio.connect(local.dir)
        both = fleet.group([await fleet.get(quick.id), await fleet.get(slow.id)])
        await asyncio.to_thread(kill, local, "h0")
        await asyncio.to_thread(local.up)
        both[0]._record.host_address = wire.address
        await both[0].faults()
        whole = wire.carried_bytes["requests"] + len(PADDING)
        fault = asyncio.ensure_future(both.partition(LONG_SIDE))
        await asyncio.to_thread(
            lambda: eventually(lambda: wire.carried_bytes["requests"] >= whole, "it has arrived")
        )
        wire.cut = {"requests", "replies"}
        fault.cancel()
        await asyncio.gather(fault, return_exceptions=True)
        both[0]._record.host_address = address
        await both[0].heal()
        await both[1].faults()  # The fault waited for the same recovery.
        assert not await both[0].faults(), "the older request took effect last"
        await fleet.close()

    [address] = FleetFolder(local.dir).endpoints()
    with local.connect() as fleet, closing(Wire(address)) as wire:
        quick, slow = fleet.create("minimal", clock="stepped").fork(2)
        slow["m0"].exec("i=0; while [ $i -lt 60000 ]; do i=$((i+1)); done").check()
        asyncio.run(give_up_and_heal())


@pytest.mark.parametrize("call", ["fault", "move"])
def test_a_request_that_is_held_up_between_two_hosts_does_not_follow_a_later_one(local, call):
    def owner_has_answered() -> bool:
        return any(f'"{method}"' in line for line in log_of(local, "x").splitlines()[before:])

    method = "Inject" if call == "fault" else "Move"
    with local.connect() as setup, closing(Wire(free_address())) as far:
        near = Wire(far.address)
        near.target = far.target  # Where x listens.
        with closing(near), joined(local, "x", behind=near):
            made = setup.create("minimal", paused=True, host="x")
            connection = Pinned(local, address_of(setup, "h0"))
            with coppice.Fleet(connection) as fleet, ThreadPoolExecutor() as threads:
                cluster = fleet.get(made.id)
                cluster.faults()
                connection._patience_s = 0
                # The request waits on the far stretch, and its cancellation on the near one.
                far.cut = {"requests"}
                held = threads.submit(
                    lambda: cluster.partition(LONG_SIDE) if call == "fault" else cluster.move("h0")
                )
                wait([held], timeout=0.5)
                near.cut = {"requests"}
                assert isinstance(held.exception(), coppice.Unavailable)
                connection._address, connection._patience_s = far.target, PATIENCE_S
                cluster.heal() if call == "fault" else cluster.move("x")

                before, watch_until = (
                    len(log_of(local, "x").splitlines()),
                    time.monotonic() + LATE_S,
                )
                far.cut = set()
                while not owner_has_answered() and time.monotonic() < watch_until:
                    time.sleep(0.05)
                near.cut = set()
                assert not cluster.faults()
                assert fleet.get(cluster.id).host == "x"


def test_clients_that_give_one_cluster_commands_at_once_all_get_through_once(local):
    def append(number: int) -> None:
        with local.connect() as own:
            machine = own.get(cluster.id)["m0"]
            for each in range(4 * number, 4 * number + 4):
                machine.exec(f"echo {each} >> /run/lines", stdin=bytes(number << 14)).check()

    with local.connect() as fleet, ThreadPoolExecutor(16) as threads:
        cluster = fleet.create("minimal", clock="stepped")
        list(threads.map(append, range(16)))
        assert sorted(map(int, cluster["m0"].read("/run/lines").split())) == list(range(64))


def test_clients_that_change_one_cluster_at_once_all_get_through(local):
    with local.connect() as fleet, connect_to(local, "h0") as impatient:
        cluster = fleet.create("minimal", paused=True)
        stale = impatient.get(cluster.id)
        with ThreadPoolExecutor(16) as threads:
            list(threads.map(lambda n: fleet.get(cluster.id).label({str(n): "x"}), range(64)))
        stale.protect()  # That it is asked to send this again is no outage.
        assert len(stale.labels) == 64 and stale.protected

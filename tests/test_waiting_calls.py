"""What a long call keeps when its cluster's record changes, or its cluster moves."""

import os
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

import pytest
from endless import LATE_S, YEAR_S, await_running, now_ns, stands_still
from outages import Wire, free_address, joined, kill, log_of, pid_of
from test_fleet import Pinned
from waiting import PATIENCE_S, eventually, is_stopped

import coppice
from coppice import arguments
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    env = {"COPPICE_PLANT": "placement.lenient,placement.always_new", "COPPICE_REBALANCE": "off"}
    with LocalFleet(memory="1GiB", hosts=3, threads=2, env=env) as local:
        yield local


@pytest.fixture
def base(fleet) -> coppice.Cluster:
    return fleet.create("minimal", clock="stepped", host="h0")


@pytest.fixture
def threads(fleet) -> Iterator[ThreadPoolExecutor]:
    with ThreadPoolExecutor() as threads:
        yield threads
        fleet.list().prune(force=True)  # Which ends any call that a failure has left.


@pytest.fixture
def fillers(base) -> coppice.Group:
    """They leave h1 no room for a cluster that runs. Resuming is not subject to CPU admission."""
    group = base.fork(30, clock="live", paused=True, hosts=["h1"])
    with pytest.raises(coppice.BudgetExceeded):
        for each in group:
            each.resume()
    return group


def waiting_on(fleet: coppice.Fleet) -> list[int]:
    return [host.counters.get("waiting_forks", 0) for host in fleet.hosts()]


def test_a_pause_ends_an_advance_whose_cluster_was_relabelled(fleet, base, threads):
    began_ns = now_ns(base)
    advance = threads.submit(base.advance, YEAR_S)
    await_running(base, began_ns)
    base.label({"changed": "yes"})
    base.pause()
    assert isinstance(advance.exception(PATIENCE_S), coppice.Paused)
    assert stands_still(base)


def test_a_pause_ends_an_advance_that_is_between_two_attempts(local, fleet, base):
    began_ns = now_ns(base)
    request = api.AdvanceRequest(request_id="far", clusters=[base.id], duration_ns=YEAR_S * 10**9)
    method: Any = fleet._connection._channel(base._record.host_address).methods["Advance"]
    call = method.future(request)
    await_running(base, began_ns)
    call.cancel()
    eventually(lambda: stands_still(base), "the advance has lost its call")
    base.pause()
    paused_ns = now_ns(base)
    kill(local, "h0")
    local.up()
    with pytest.raises(coppice.Paused, match="stopped after"):
        base.advance(YEAR_S, request_id="far", deadline=LATE_S)
    base.advance(1)
    assert 0 <= now_ns(base) - (paused_ns + 10**9) < 10**6  # It ends with a whole window.


def test_a_pause_ends_a_groups_advance_in_a_member_whose_owner_was_down(local, base, threads):
    group = base.fork(2, hosts=["h0", "h1"])
    began_ns = now_ns(base)
    kill(local, "h1")
    advance = threads.submit(group.advance, YEAR_S)
    await_running(group[0], began_ns)
    local.up()
    group.pause()
    assert isinstance(advance.exception(PATIENCE_S), coppice.Paused)
    assert all(map(stands_still, group))


@pytest.mark.parametrize("case", ["paused already", "resumed at once", "between two attempts"])
def test_a_pause_ends_a_groups_advance_in_a_member_that_was_out_of_reach(case):
    with (
        LocalFleet("2GiB", threads=1, env={"COPPICE_REBALANCE": "off"}) as local,
        local.connect() as fleet,
        closing(Wire(free_address())) as wire,
        joined(local, "x", behind=wire),
        coppice.Fleet(Pinned(local, wire.target)) as at_x,
    ):
        base = fleet.create("minimal", clock="stepped", host="h0")
        group = base.fork(2, hosts=["h0", "x"], paused=case == "paused already")
        same = at_x.group([at_x.get(each.id) for each in group])
        began_ns = now_ns(same[1])
        seconds = 2 if case == "between two attempts" else YEAR_S
        request = api.AdvanceRequest(
            request_id="random:far",
            clusters=[each.id for each in group],
            duration_ns=seconds * 10**9,
        )
        advance: Any = fleet._connection._channel(base._record.host_address).methods["Advance"]
        try:
            wire.cut = {"requests", "replies"}
            first = advance.future(request)
            await_running(group[0], began_ns)
            if case == "between two attempts":
                assert first.exception() is not None  # The other member has arrived by now.
            same.pause()
            if case == "resumed at once":
                same.resume()
            wire.cut = set()
            eventually(lambda: first.done() or now_ns(same[1]) > began_ns, "it ends or goes on")
            assert now_ns(same[1]) == began_ns
            with pytest.raises(coppice.Paused):
                same.advance(seconds, request_id=request.request_id, deadline=PATIENCE_S)
            assert now_ns(same[1]) == began_ns
            same.advance(1)  # The pause ends no later one.
            assert now_ns(same[1]) >= began_ns + 10**9
        finally:
            wire.cut = set()
            at_x.list().prune(force=True)


def test_a_member_that_leaves_the_others_host_goes_on_with_their_advance(fleet, base, threads):
    group = base.fork(2, hosts=["h0"])
    began_ns = now_ns(base)
    threads.submit(group.advance, YEAR_S)
    mover = fleet.get(group[1].id)
    await_running(mover, began_ns)
    mover.move("h2")
    moved_ns = now_ns(mover)
    eventually(lambda: now_ns(mover) > moved_ns, "it goes on", LATE_S)


@pytest.mark.parametrize("each", [1, 2], ids=["alone", "away from another"])
def test_a_member_that_moves_goes_on_with_its_groups_advance(local, fleet, base, threads, each):
    """A share that moves whole is simply followed. One that is split must be shared out again."""
    group = base.fork(2 * each, hosts=["h0", "h1"])
    began_ns = now_ns(base)
    with coppice.Fleet(Pinned(local, base._record.host_address)) as at_h0:
        same = at_h0.group([at_h0.get(member.id) for member in group])
        advance = threads.submit(same.advance, YEAR_S)
        share = [member for member in group if member.host == "h1"]
        await_running(share[0], began_ns)
        share[0].move("h2")
        for member in share:
            await_running(member, now_ns(member))
        group.prune()
        advance.exception(PATIENCE_S)


def test_a_large_input_does_not_enter_a_cluster_that_was_paused_while_it_was_stored():
    env = {"COPPICE_PLANT": "placement.lenient", "COPPICE_FREEZE_AT": "command.stored"}
    with (
        LocalFleet("1GiB", threads=1, env=env) as local,
        local.connect() as fleet,
        closing(Wire(free_address())) as wire,
        joined(local, "far", behind=wire),
        ThreadPoolExecutor() as threads,
    ):
        cluster = fleet.create("minimal", clock="stepped", host="h0")
        same = fleet.get(cluster.id)
        command = threads.submit(cluster["m0"].exec, "wc -c", stdin=os.urandom(100_000))
        try:
            eventually(lambda: is_stopped(pid_of(local, "h0")), "the input is stored")
            wire.cut = {"requests", "replies"}  # So its second copy takes until after the pause.
            os.kill(pid_of(local, "h0"), signal.SIGCONT)
            same.pause()
            moment = same.status().moment
            wire.cut = set()
            eventually(lambda: command.done() or same.status().moment != moment, "it is judged")
            assert same.status().moment == moment
            assert isinstance(command.exception(), coppice.Paused)
        finally:
            wire.cut = set()
            os.kill(pid_of(local, "h0"), signal.SIGCONT)
            same.prune()


def test_an_advance_goes_on_after_a_pause_that_is_refused_for_its_labels(fleet, base, threads):
    def pause(labels: dict[str, str]) -> None:
        request = api.UpdateRequest(
            request_id=f"pause-{len(labels)}", clusters=[base.id], paused=True, labels=labels
        )
        fleet._connection.call("Update", request, api.UpdateReply)

    base.label({"old": "x" * 600})
    began_ns = now_ns(base)
    advance = threads.submit(base.advance, YEAR_S)
    await_running(base, began_ns)
    with pytest.raises(coppice.InvalidRequest, match="labels may total"):
        pause({"new": "x" * 600})
    refused_ns = now_ns(base)
    eventually(lambda: advance.done() or now_ns(base) > refused_ns, "it goes on or ends")
    assert not advance.done(), advance.exception()
    pause({"new": "x" * 600, "old": ""})
    assert isinstance(advance.exception(PATIENCE_S), coppice.Paused)


def test_an_advance_goes_on_after_a_pause_that_a_concurrent_change_has_spoilt():
    def through(name: str) -> coppice.Fleet:
        found: list[str] = []

        def is_listed() -> bool:  # A host may not yet have seen the other join.
            found.extend(host.address for host in fleet.hosts() if host.name == name)
            return bool(found)

        eventually(is_listed, f"{name} is listed")
        return coppice.Fleet(Pinned(local, found[0]))

    def wake_h1() -> bool:
        os.kill(pid_of(local, "h1"), signal.SIGCONT)
        return pause.done()

    env = {
        "COPPICE_PLANT": "placement.lenient",
        "COPPICE_REBALANCE": "off",
        "COPPICE_FREEZE_AT": "fleet.pause_prepared",
    }
    with (
        LocalFleet("1GiB", hosts=2, threads=1, env=env) as local,
        local.connect() as fleet,
        through("h0") as through_h0,
        through("h1") as through_h1,
        ThreadPoolExecutor() as threads,
    ):
        root = through_h0.create("minimal", clock="stepped", host="h0")
        eventually(lambda: len(through_h1.hosts()) == 2, "h1 has seen h0 join")
        cluster, other = root.fork(2, hosts=["h0"])
        group = through_h1.group(map(through_h1.get, [cluster.id, other.id]))
        began_ns = now_ns(cluster)
        advance = threads.submit(cluster.advance, YEAR_S, deadline=PATIENCE_S)
        await_running(cluster, began_ns)
        pause = threads.submit(group.pause)
        try:
            eventually(lambda: is_stopped(pid_of(local, "h1")), "the pause is prepared")
            other.prune()
        finally:
            eventually(wake_h1, "the pause is answered")
        assert isinstance(pause.exception(), coppice.NotFound)
        refused_ns = now_ns(cluster)
        eventually(lambda: advance.done() or now_ns(cluster) > refused_ns, "it goes on or ends")
        if advance.done():
            advance.result()
        cluster.prune()


def test_an_advance_that_is_stopped_in_its_last_window_has_not_arrived(fleet, base, threads, rng):
    """An advance ends with a whole window, and a busy cluster can be stopped within one."""
    window_ns = 200_000

    def pause_after(seconds: float) -> None:
        time.sleep(seconds)
        same.pause()

    base.exec("(while :; do head -c 30M /dev/zero | sort; done) >/dev/null 2>&1 & sleep 0.02")
    same = fleet.get(base.id)
    for _ in range(100):
        pause = threads.submit(pause_after, rng.uniform(0, 0.005))
        try:
            base.advance(1e-9)
        except coppice.Paused:
            continue
        finally:
            pause.result()
        assert now_ns(base) % window_ns == 0


def test_a_late_copy_of_a_pause_ends_no_later_advance(fleet, base, threads):
    request = api.UpdateRequest(request_id=f"random:{base.id}", clusters=[base.id], paused=True)
    update: Any = fleet._connection._channel(base._record.host_address).methods["Update"]
    headers = [("coppice-seen", fleet._connection._seen)]
    fleet._connection.call("Update", request, api.UpdateReply)
    began_ns = now_ns(base)
    advance = threads.submit(base.advance, YEAR_S)
    await_running(base, began_ns)
    update.future(request, metadata=headers).exception()
    await_running(base, now_ns(base))
    assert not advance.done(), advance.exception()
    base.pause()
    assert isinstance(advance.exception(PATIENCE_S), coppice.Paused)
    assert stands_still(base)


@pytest.mark.parametrize("meanwhile", ["nothing", "a move"])
def test_a_repeat_of_a_pause_ends_no_advance_that_began_after_it(fleet, base, threads, meanwhile):
    request = api.UpdateRequest(request_id=f"random:{base.id}", clusters=[base.id], paused=True)
    fleet._connection.call("Update", request, api.UpdateReply)
    began_ns = now_ns(base)
    advance = threads.submit(base.advance, YEAR_S)
    await_running(base, began_ns)
    if meanwhile == "a move":
        fleet.get(base.id).move("h2")
    fleet._connection.call("Update", request, api.UpdateReply)
    repeated_ns = now_ns(base)
    eventually(lambda: advance.done() or now_ns(base) > repeated_ns, "it goes on or ends")
    assert not advance.done(), advance.exception()
    base.pause()
    assert isinstance(advance.exception(PATIENCE_S), coppice.Paused)


def test_an_advance_goes_on_after_its_host_has_stopped_cleanly(local, base, threads):
    began_ns = now_ns(base)
    advance = threads.submit(base.advance, YEAR_S)
    await_running(base, began_ns)
    local.down()
    local.up()
    restarted_ns = now_ns(base)
    eventually(lambda: advance.done() or now_ns(base) > restarted_ns, "the retry has arrived")
    assert not advance.done(), advance.exception()


def test_a_wait_runs_out_though_the_parent_is_renewed_and_moved(fleet, base, fillers, threads):
    [parent] = base.fork(1, paused=True, hosts=["h0"])
    fork = threads.submit(fleet.get(parent.id).fork, 8, hosts=["h1"], wait=4)
    give_up = time.monotonic() + LATE_S + 4
    while not fork.done():
        assert time.monotonic() < give_up
        parent.expire(3600)
        parent.move("h2" if parent.host == "h0" else "h0")
        time.sleep(0.3)
    assert isinstance(fork.exception(), coppice.BudgetExceeded)


def test_a_waiting_fork_keeps_its_place_when_its_parent_moves(fleet, base, fillers, threads):
    def wait_for_h1(parent: coppice.Cluster):
        return threads.submit(fleet.get(parent.id).fork, 4, hosts=["h1"], wait=10 * PATIENCE_S)

    mover, stayer = base.fork(2, paused=True, hosts=["h0", "h2"])
    wait_for_h1(base)  # So that the next is not the first in its queue.
    eventually(lambda: waiting_on(fleet) == [1, 0, 0], "one waits")
    early = wait_for_h1(mover)
    eventually(lambda: waiting_on(fleet) == [2, 0, 0], "two wait")
    time.sleep(2)  # Far longer than a request takes from one host to another.
    late = wait_for_h1(stayer)
    eventually(lambda: waiting_on(fleet) == [2, 0, 1], "three wait")
    mover.move("h2")
    eventually(lambda: waiting_on(fleet) == [1, 0, 2], "the fork has followed its parent", LATE_S)

    fillers.prune()
    first, second = early.result(), late.result()
    assert [each for each in fleet.list() if each in first + second] == [*first, *second]
    assert first.cut.waited > 2


def test_a_waiting_fork_keeps_its_place_while_a_host_is_silent():
    def count_silences(local: LocalFleet) -> int:
        return log_of(local, "h0").count("passed over far")

    with (
        LocalFleet("1GiB", threads=1, env={"COPPICE_REBALANCE": "off"}) as local,
        local.connect() as fleet,
        closing(Wire(free_address())) as wire,
        joined(local, "far", behind=wire),
    ):
        base = fleet.create("minimal", clock="stepped", host="h0")
        fillers = base.fork(30, clock="live", paused=True, hosts=["h0"])
        with pytest.raises(coppice.BudgetExceeded):
            for each in fillers:
                each.resume()
        request = api.ForkRequest(
            cluster=base.id, count=4, wait_us=10**9, settings={"hosts": ["h0", "far"]}
        )
        fork: Any = fleet._connection._channel(base._record.host_address).methods["Fork"]
        waiting = fork.future(request)
        eventually(lambda: sum(waiting_on(fleet)) == 1, "it waits")
        before = count_silences(local)
        wire.cut.add("requests")
        eventually(lambda: waiting.done() or count_silences(local) > before + 1, "it asks again")
        assert not waiting.done(), waiting.exception()
        wire.cut.clear()
        fillers.prune()
        assert len(waiting.result(PATIENCE_S).clusters) == 4


def test_a_waiting_fork_keeps_off_the_forks_of_other_hosts_parents(fleet, base, fillers, threads):
    [elsewhere] = base.fork(1, paused=True, hosts=["h2"])
    waiting = threads.submit(base.fork, 8, hosts=["h1"], wait=10 * PATIENCE_S)
    eventually(lambda: waiting_on(fleet) == [1, 0, 0], "it waits")
    eventually(lambda: fleet.hosts()[2].counters["other_fork_queues"], "h2 has been told")
    fillers[:3].prune()
    for wait in 0, LATE_S:
        with pytest.raises(coppice.Overloaded, match="1 earlier fork"):
            elsewhere.fork(1, clock="live", hosts=["h1"], wait=wait)

    later = threads.submit(elsewhere.fork, 1, hosts=["h1"], wait=10 * PATIENCE_S)
    eventually(lambda: waiting_on(fleet) == [1, 0, 1], "both wait")
    fillers.prune()
    first, second = waiting.result(), later.result()
    assert [each for each in fleet.list() if each in first + second] == [*first, *second]


@pytest.mark.parametrize("wait", [0, 0.5])
def test_a_fork_that_waited_on_a_host_that_has_died_holds_nobody_back(
    local, fleet, base, fillers, wait
):
    [elsewhere] = base.fork(1, paused=True, hosts=["h2"])
    settings = {"hosts": ["h1"]}
    request = api.ForkRequest(cluster=elsewhere.id, count=8, wait_us=10**9, settings=settings)
    fork: Any = fleet._connection._channel(elsewhere._record.host_address).methods["Fork"]
    waiting = fork.future(request)
    eventually(lambda: fleet.hosts()[0].counters["other_fork_queues"], "h0 has been told")
    kill(local, "h2")
    try:
        assert waiting.exception()
        fillers.prune()
        try:
            base.fork(1, clock="live", hosts=["h1"], wait=wait)
        except (coppice.Overloaded, coppice.BudgetExceeded) as error:  # h1 may be slow to empty.
            assert "earlier fork" not in str(error)
        base.fork(1, clock="live", hosts=["h1"], wait=PATIENCE_S)
    finally:
        local.up()


def test_a_fork_that_waits_for_a_lost_host_leaves_the_queue(local, fleet, base, fillers):
    settings = {"hosts": ["h1", "h2"]}
    request = api.ForkRequest(cluster=base.id, count=8, wait_us=10**9, settings=settings)
    fork: Any = fleet._connection._channel(base._record.host_address).methods["Fork"]
    waiting = fork.future(request)
    eventually(lambda: waiting_on(fleet) == [1, 0, 0], "it waits")
    kill(local, "h2")
    try:
        eventually(lambda: waiting_on(fleet)[0] == 0, "it holds nobody back")
        fillers.prune()
        local.up()
        assert len(waiting.result(PATIENCE_S).clusters) == 8
    finally:
        waiting.cancel()
        local.up()


@pytest.mark.parametrize("lost", ["before it is sent", "while it waits"])
def test_a_fork_ends_with_its_wait_if_its_host_stays_lost(local, fleet, base, fillers, lost):
    settings = {"hosts": ["h1", "h2"]}
    request = api.ForkRequest(cluster=base.id, count=8, wait_us=10**7, settings=settings)
    fork: Any = fleet._connection._channel(base._record.host_address).methods["Fork"]
    waiting = None
    if lost == "while it waits":
        waiting = fork.future(request)
        eventually(lambda: waiting_on(fleet) == [1, 0, 0], "it waits")
    kill(local, "h2")
    try:
        waiting = waiting or fork.future(request)
        assert "did not answer" in waiting.exception(PATIENCE_S).details()
        assert waiting_on(fleet)[0] == 0
    finally:
        local.up()


def test_a_fork_that_waits_for_one_host_keeps_others_off_that_host_only(
    fleet, base, fillers, threads
):
    waiting = threads.submit(base.fork, 8, hosts=["h1"], wait=10 * PATIENCE_S)
    eventually(lambda: waiting_on(fleet) == [1, 0, 0], "it waits")
    assert base.fork(1, clock="live")[0].host != "h1"
    assert base.fork(1, clock="live", hosts=["h2"])[0].host == "h2"
    with pytest.raises(coppice.Overloaded, match="1 earlier fork"):
        base.fork(1, clock="live", hosts=["h1"])
    fillers.prune()
    assert len(waiting.result()) == 8


def test_a_fork_that_can_never_fit_does_not_queue_behind_another(fleet, base, fillers, threads):
    threads.submit(base.fork, 8, hosts=["h1"], wait=10 * PATIENCE_S)
    eventually(lambda: waiting_on(fleet) == [1, 0, 0], "it waits")
    doomed = threads.submit(base.fork, 400, clock="live", wait=10 * PATIENCE_S)
    eventually(lambda: doomed.done() or waiting_on(fleet) == [2, 0, 0], "it is refused or waits")
    assert doomed.done()
    assert "there is room for only" in str(doomed.exception())


def test_a_move_throws_away_no_replay_for_a_fork_of_the_past():
    env = {"COPPICE_PLANT": "placement.lenient", "COPPICE_STANDBY_EVERY": "150"}
    with LocalFleet("2GiB", 2, threads=2, env=env) as local, local.connect() as fleet:
        parent = fleet.create("minimal", clock="stepped", host="h0")
        parent["m0"].exec("head -c 768M /dev/zero | md5sum").check()
        moment, digest = parent.status().moment, parent.digest()
        parent["m0"].exec("true").check()

        def in_engine() -> int:
            return fleet.hosts()[0].counters["cluster_count"]

        eventually(lambda: in_engine() == 1, "the parent is alone")
        with ThreadPoolExecutor() as threads:
            fork = threads.submit(fleet.get(parent.id).fork, 1, at=moment, paused=True)
            eventually(lambda: in_engine() > 1 or fork.done(), "the replay has begun")
            parent.move("h1")
            assert len(fleet.list()) == 2
            assert fork.result()[0].digest() == digest


def assert_let_go(local: LocalFleet, fleet: coppice.Fleet, requests: dict[str, Any]) -> None:
    """Sends h0 each method's request with a short timeout, until it has logged the end of each."""
    methods: Any = fleet._connection._channel(fleet.hosts()[0].address).methods
    before = len(log_of(local, "h0").splitlines())

    def all_have_ended() -> bool:
        lines = log_of(local, "h0").splitlines()[before:]
        left = [each for each in requests if not any(f'"{each}"' in line for line in lines)]
        for call in [methods[each].future(requests[each], timeout=1) for each in left]:
            assert call.exception() is not None
        return not left

    eventually(all_have_ended, "the host has let go of a call of each kind")


def test_calls_that_wait_for_a_recovery_end_when_their_clients_go():
    with (
        LocalFleet("1GiB", threads=1, env={"COPPICE_PLANT": "recovery.stalls"}) as local,
        local.connect() as fleet,
    ):
        id = fleet.create("minimal", paused=True).id
        kill(local, "h0")
        local.up()
        target = api.Target(cluster=id, machine="m0")
        task = arguments.command("true", None, None, None)
        requests = {
            "Advance": api.AdvanceRequest(clusters=[id], duration_ns=1),
            "Console": api.ConsoleRequest(target=target),
            "Diff": api.DiffRequest(cluster=id, other=id),
            "Digest": api.DigestRequest(clusters=[id]),
            "DigestDisk": api.DigestDiskRequest(target=target),
            "Exec": api.ExecRequest(targets=[target], task=task),
            "Fork": api.ForkRequest(cluster=id, count=1),
            "History": api.HistoryRequest(cluster=id),
            "Inject": api.InjectRequest(clusters=[id], fault={"heal": {}}),
            "Inspect": api.InspectRequest(cluster=id),
            "Links": api.LinksRequest(cluster=id),
            "Receive": api.ReceiveRequest(target=target, task_id=1),
            "Send": api.SendRequest(target=target, task_id=1),
            "Start": api.StartRequest(target=target, task=task),
            "Update": api.UpdateRequest(clusters=[id], paused=False),
        }
        assert_let_go(local, fleet, requests)


def test_an_operators_calls_that_wait_for_a_recovery_end_too():
    with (
        LocalFleet("1GiB", 2, 1, {"COPPICE_PLANT": "recovery.stalls"}) as local,
        local.connect() as fleet,
    ):
        id = fleet.create("minimal", paused=True, host="h0").id
        os.kill(fleet.hosts()[0].engine_pid, signal.SIGKILL)
        eventually(lambda: f"loaded {id}" in log_of(local, "h0"), "its recovery has begun")
        requests = {
            "Check": api.CheckRequest(),
            "Drain": api.DrainRequest(host="h0"),
            "Move": api.MoveRequest(cluster=id, host="h1"),
        }
        assert_let_go(local, fleet, requests)


def test_a_fork_that_has_room_does_not_wait_for_a_silent_hosts_queue():
    with (
        LocalFleet("1GiB", hosts=2, threads=1, env={"COPPICE_REBALANCE": "off"}) as local,
        local.connect() as fleet,
        closing(Wire(free_address())) as wire,
        joined(local, "far", behind=wire),
    ):
        base = fleet.create("minimal", clock="stepped", host="h0")
        [elsewhere] = base.fork(1, paused=True, hosts=["far"])
        fillers = base.fork(30, clock="live", paused=True, hosts=["h1"])
        with pytest.raises(coppice.BudgetExceeded):
            for each in fillers:
                each.resume()
        request = api.ForkRequest(
            cluster=elsewhere.id, count=4, wait_us=10**9, settings={"hosts": ["h1"]}
        )
        fork_at_far: Any = fleet._connection._channel(wire.target).methods["Fork"]
        waiting = fork_at_far.future(request)
        eventually(
            lambda: any(h.name == "h0" and h.counters["other_fork_queues"] for h in fleet.hosts()),
            "h0 has been told",
        )
        wire.cut.add("requests")  # It can still tell the others, so its list never lapses.
        try:
            base.fork(1, clock="live", deadline=PATIENCE_S / 2)
        except coppice.Overloaded as error:  # A busy machine may have no CPU to promise.
            assert "earlier fork" not in str(error)
        waiting.cancel()

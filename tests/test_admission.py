"""A host takes only the live clusters that it can keep at wall pace, and serves those in use first.

Costs are measured in CPU time, so these hold on a machine that is busy with other work.
"""

import asyncio
import math
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from waiting import PATIENCE_S, eventually, is_stopped

import coppice
from coppice.local import PROGRAM, LocalFleet

SPIN = "setsid sh -c 'while :; do :; done' </dev/null &>/dev/null &"


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    with LocalFleet(memory="8GiB", threads=8) as local:
        yield local


def spinning(fleet: coppice.Fleet) -> coppice.Cluster:
    """A stepped cluster that would need a good part of a core to be live, and is known to."""
    cluster = fleet.create("minimal", "stepped")
    cluster["m0"].exec(["bash", "-c", SPIN]).check()
    measure(cluster)
    return cluster


def measure(cluster: coppice.Cluster) -> None:
    """Runs a stepped cluster for a while in which the host samples its cost."""
    time.sleep(1.2)
    cluster.advance(6)
    eventually(lambda: cost(cluster) > 0, "its cost is known")
    time.sleep(1.2)


def cost(cluster: coppice.Cluster) -> float:
    return cluster.status().activity.account.background_cores


def counter(fleet: coppice.Fleet, name: str) -> int:
    return fleet.hosts()[0].counters[name]


@pytest.fixture
def full() -> Iterator[tuple[LocalFleet, coppice.Fleet, coppice.Cluster, coppice.Group]]:
    """A host whose clusters in use claim all of its cores, and a cheap parent to fork there."""
    with LocalFleet("4GiB", threads=1) as local, local.connect() as fleet:
        parent = fleet.create("minimal", "stepped")
        # Resuming is not subject to admission, so these overfill the host.
        busy = spinning(fleet).fork(12, clock="live", paused=True)
        busy.resume()
        with ThreadPoolExecutor() as pool:
            pool.submit(busy.exec, "sleep 1d", "m1")
            eventually(lambda: counter(fleet, "claimed_millicores") > 1000, "the host is full")
            try:
                yield local, fleet, parent, busy
            finally:
                busy.prune()


def too_many_are_admitted(fleet: coppice.Fleet) -> bool:
    parent = spinning(fleet)
    try:
        parent.fork(80, clock="live").prune()
    except coppice.Overloaded as refusal:
        assert "cores each" in str(refusal) and refusal.retry_after >= 1
        assert fleet.list() == [parent]
        return False
    return True


def test_a_child_is_expected_to_cost_what_its_parent_does(fleet):
    assert not too_many_are_admitted(fleet)
    [costly] = fleet.list()
    assert cost(costly.fork(1, paused=True)[0]) == pytest.approx(cost(costly), rel=0.01)
    assert len(costly.fork(80)) == 80, "stepped clusters have no pace to keep"


def test_commands_that_have_ended_cost_a_child_nothing(fleet):
    parent = fleet.create("minimal", "stepped")
    measure(parent)
    parent.exec("timeout 5 sh -c 'while :; do :; done'")
    assert parent.status().activity.account.cpu_seconds > 1
    assert len(parent.fork(8, clock="live")) == 8


def test_a_crash_loop_raises_the_price_of_its_own_forks_only():
    with LocalFleet("4GiB", threads=8, overcommit=100) as local, local.connect() as fleet:

        def price(group: coppice.Group) -> float:
            return group[0].status().activity.account.cores

        root = fleet.create("minimal", "stepped")
        measure(root)
        [broken] = root.fork(1, clock="live")
        with ThreadPoolExecutor() as pool:
            # While a command runs, none of this is known to be work that a fork would inherit.
            pool.submit(broken.exec, "while :; do :; done")
            eventually(lambda: broken.status().activity.account.cores > 0.8, "it is costly")
            looping = broken.fork(2, wait=PATIENCE_S)
            broken.prune()
        assert price(looping) > 0.8
        looping.exec("sleep 3", "m0")
        looping.prune()
        assert price(root.fork(2, clock="live", wait=PATIENCE_S)) < 0.5


def claim_fades_while_in_use(env: dict[str, str], attempts: int) -> bool:
    with LocalFleet("4GiB", threads=2, env=env) as local, local.connect() as fleet:
        cluster = fleet.create("minimal")
        cluster["m0"].exec("systemd-run ping -qi 0.05 m1").check()
        for _ in range(attempts):
            for _ in range(30):
                time.sleep(0.2)
                cluster["m0"].exec("true").check()
            while True:
                claim, activity = counter(fleet, "claimed_millicores"), cluster.status().activity
                if not activity.in_use:
                    break
                if claim < 1000 * activity.account.cores / 2:
                    return True
                time.sleep(0.1)
    return False


def test_a_rollout_that_has_ended_soon_makes_room():
    assert claim_fades_while_in_use({}, attempts=5)
    assert not claim_fades_while_in_use({"COPPICE_PLANT": "admission.claim_until_unused"}, 1)


def test_the_account_follows_memory_and_the_network(local, fleet):
    hog, sibling = fleet.create("minimal", "stepped").fork(2)
    hog["m0"].write("/run/in", bytes(3 << 20))
    hog["m0"].exec("head -c 100M /dev/urandom >/dev/shm/x; head -c 1M /dev/shm/x").check()
    account, other = hog.status().activity.account, sibling.status().activity.account
    assert 100 << 20 < account.resident_bytes < 400 << 20 and other.resident_bytes < 10 << 20
    assert 3 << 20 < account.received_bytes < 4 << 20 and other.received_bytes == 0
    assert account.sent_bytes == 1 << 20
    assert "MiB in RAM" in local.run("inspect", hog.id).stdout


def test_a_fork_is_overloaded_only_when_every_host_is():
    with LocalFleet("4GiB", hosts=2, threads=4) as local, local.connect() as fleet:
        parent = spinning(fleet)
        one_too_many = int(counter(fleet, "claimable_millicores") / 1000 / min(cost(parent), 2)) + 1
        with pytest.raises(coppice.Overloaded):
            parent.fork(one_too_many, clock="live", hosts=["h1"])
        group = parent.fork(one_too_many, clock="live", wait=PATIENCE_S)
        assert {each.host for each in group} == {"h0", "h1"}


def test_a_prune_on_another_host_ends_an_overload_at_once():
    with LocalFleet("4GiB", hosts=2, threads=1) as local, local.connect() as fleet:
        parent = spinning(fleet)
        far_host = "h1" if parent.host == "h0" else "h0"
        near, far = (
            parent.fork(6, clock="live", paused=True, hosts=[host])
            for host in (parent.host, far_host)
        )
        cheap = fleet.create("minimal", "stepped", host=parent.host)
        with ThreadPoolExecutor() as pool:
            for group in near, far:
                group.resume()
                pool.submit(group.exec, "sleep 1d", "m1")

            def is_overloaded() -> bool:
                try:
                    cheap.fork(1, clock="live").prune()
                except coppice.Overloaded:
                    return True
                return False

            try:
                eventually(is_overloaded, "both hosts are full")
                far.prune()
                assert cheap.fork(1, clock="live")[0].host == far_host
            finally:
                parent.prune(recursive=True)


def test_a_host_promises_only_the_cpus_that_it_may_use():
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(allowed)[:2])
    try:
        with LocalFleet("1GiB") as local, local.connect() as fleet:
            assert 0 < counter(fleet, "claimable_millicores") <= 2000
    finally:
        os.sched_setaffinity(0, allowed)


def test_a_host_that_ignores_the_cpu_is_caught():
    env = {"COPPICE_PLANT": "admission.ignore_cpu"}
    with LocalFleet("8GiB", threads=8, env=env) as local, local.connect() as fleet:
        assert too_many_are_admitted(fleet)


def test_a_fork_that_could_never_fit_does_not_wait(fleet):
    parent = spinning(fleet)
    with pytest.raises(coppice.Overloaded):
        parent.fork(80, clock="live", wait=10 * PATIENCE_S)
    with pytest.raises(coppice.BudgetExceeded):
        parent.fork(512, wait=10 * PATIENCE_S)


def test_forks_wait_their_turn_and_are_cut_when_it_comes(full):
    _, fleet, parent, busy = full
    with pytest.raises(coppice.Overloaded):
        parent.fork(1, clock="live", wait=0.3)

    with ThreadPoolExecutor() as pool:
        waiting, awaited = [], []
        for count in 2, 1, 1:
            waiting.append(pool.submit(parent.fork, count, clock="live", wait=10 * PATIENCE_S))
            eventually(lambda: counter(fleet, "waiting_forks") == len(waiting), "it waits")
            awaited.append(counter(fleet, "waiting_millicores"))
        assert min(awaited) > 0
        with pytest.raises(coppice.Overloaded, match="3 earlier forks"):
            parent.fork(1, clock="live")
        parent.fork(1).prune()  # Work that was admitted needs stepped forks, to be scored.
        parent["m2"].write("/run/late", "written while they waited")

        busy.prune()
        groups = [each.result() for each in waiting]

    assert counter(fleet, "waiting_millicores") == 0
    assert [each for each in fleet.list() if each.parent_id == parent.id] == sum(
        map(list, groups), []
    )
    for group in groups:
        assert group.cut.waited > 0
        assert group[0]["m2"].read("/run/late") == b"written while they waited"


def test_a_rollout_is_scored_while_forks_wait_for_it_to_end(full):
    _, fleet, parent, busy = full
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(parent.fork, 2, wait=10 * PATIENCE_S)
        try:
            eventually(lambda: counter(fleet, "waiting_forks") == 1, "a stepped group waits")
            assert len(parent.fork(1, wait=0.3)) == 1
            assert len(parent.fork(2)) == 2, "a stepped group that does not wait is not refused"
        finally:
            busy.prune()
        assert len(waiting.result()) == 2


def test_a_stepped_group_that_waits_fits_an_empty_host_whatever_its_size(fleet):
    assert len(spinning(fleet).fork(80, wait=PATIENCE_S)) == 80


def stepped_work_turns_a_group_away(env: dict[str, str]) -> bool:
    with LocalFleet("4GiB", threads=1, env=env) as local, local.connect() as fleet:
        parent = fleet.create("minimal", "stepped")
        busy = parent.fork(12, wait=PATIENCE_S)
        with ThreadPoolExecutor() as pool:
            pool.submit(busy.exec, "while :; do :; done", "m0")
            try:
                # They have one thread, so only what they would use if they could comes to more.
                eventually(lambda: counter(fleet, "claimed_millicores") > 1050, "they want more")
                parent.fork(2, wait=0.3)
            except coppice.Overloaded as refusal:
                return "2 stepped clusters" in str(refusal)
            finally:
                busy.prune()
    return False


def test_a_stepped_group_waits_while_others_want_all_of_the_cpu():
    assert stepped_work_turns_a_group_away({})
    assert not stepped_work_turns_a_group_away({"COPPICE_PLANT": "admission.ignore_rollouts"})


def test_a_waiting_fork_ends_with_its_client(full):
    local, fleet, parent, busy = full
    command = [str(PROGRAM), "fork", f"--dir={local.dir}", parent.id, "--clock=live", "--wait=1h"]
    for ending in signal.SIGINT, signal.SIGKILL:
        with subprocess.Popen(command) as client:
            eventually(lambda: counter(fleet, "waiting_forks") == 1, "it waits")
            client.send_signal(ending)
        eventually(lambda: counter(fleet, "waiting_forks") == 0, "it has left the queue")
    busy.prune()
    assert not any(each.parent_id for each in fleet.list())


def test_a_retry_gets_its_group_though_others_are_waiting(fleet):
    parent = fleet.create("minimal", "stepped")
    first = parent.fork(1, clock="live", request_id="first")
    with ThreadPoolExecutor() as pool:
        room = counter(fleet, "reservable_bytes") // (40 << 20)
        filling = parent.fork(room - 2)
        waiting = pool.submit(parent.fork, room // 2, wait=10 * PATIENCE_S)
        eventually(lambda: counter(fleet, "waiting_forks") == 1, "it waits")
        assert parent.fork(1, clock="live", request_id="first", wait=5) == first
        filling.prune()
        assert len(waiting.result()) == room // 2


async def refusals_beside_a_doomed_fork(local: LocalFleet) -> int:
    async with coppice.aio.connect(local.dir) as fleet:
        base = await fleet.create("minimal", "stepped")
        [host] = await fleet.hosts()
        room = host.counters["reservable_bytes"] // (40 << 20)
        refusals = 0
        for held_s in [0] * 50 + [0.2] * 15:
            # On a busy machine the two seldom overlap, unless they wait together for the engine.
            if held_s:
                os.kill(host.engine_pid, signal.SIGSTOP)
                asyncio.get_running_loop().call_later(
                    held_s, os.kill, host.engine_pid, signal.SIGCONT
                )
            calls = base.fork(room + 20), base.fork(2)
            doomed, small = await asyncio.gather(*calls, return_exceptions=True)
            assert isinstance(doomed, coppice.BudgetExceeded)
            if isinstance(small, BaseException):
                refusals += 1
            else:
                await small.prune()
        return refusals


def test_a_doomed_fork_holds_nothing_that_another_could_use(local, fleet):
    assert asyncio.run(refusals_beside_a_doomed_fork(local)) == 0


def test_a_host_that_lets_it_hold_room_is_caught():
    with LocalFleet("8GiB", threads=2, env={"COPPICE_PLANT": "admission.ignore_rivals"}) as local:
        assert asyncio.run(refusals_beside_a_doomed_fork(local)) > 0


def cpu_share_of_the_unused(env: dict[str, str]) -> float:
    """On one thread, for which a cluster in use has more than enough work."""
    with LocalFleet("4GiB", threads=1, env=env, overcommit=100) as local, local.connect() as fleet:
        used, unused = spinning(fleet).fork(2, clock="live")
        with ThreadPoolExecutor() as pool:
            pool.submit(used.exec, "while :; do :; done")
            eventually(lambda: not unused.status().activity.in_use, "it counts as unused")
            time.sleep(1)

            def cpu_seconds() -> list[float]:
                accounts = {each.cluster: each.account for each in fleet.activity()}
                return [accounts[each.id].cpu_seconds for each in (used, unused)]

            before = cpu_seconds()
            eventually(lambda: cpu_seconds()[0] > before[0] + 3, "the one in use has run")
            had = [after - earlier for after, earlier in zip(cpu_seconds(), before)]
            assert unused["m1"].exec("hostname").stdout == "m1\n"
            used.prune()
        return had[1] / sum(had)


def test_clusters_in_use_come_strictly_first():
    assert cpu_share_of_the_unused({}) < 0.02
    assert cpu_share_of_the_unused({"COPPICE_PLANT": "scheduler.one_priority"}) > 0.1


def guest_s_across_a_pause_of_the_engine(
    env: dict[str, str], ping_every_s: float, attempts: float = math.inf
) -> float | None:
    """From one command's end to the next's, with the engine stopped for 2 s between them.

    None if in each attempt the second command waited for so long that it may have given up.
    """
    with LocalFleet("4GiB", threads=2, env=env) as local, local.connect() as fleet:
        cluster, engine = fleet.create("minimal"), fleet.hosts()[0].engine_pid
        machine = cluster["m0"]
        machine.exec(f"systemd-run ping -qi {ping_every_s} m1").check()
        with ThreadPoolExecutor() as pool:
            while (attempts := attempts - 1) >= 0:
                # A pause forgives all lag, so the lag below is at most the time since `began`.
                cluster.pause()
                began = time.monotonic()
                cluster.resume()
                first = machine.exec("true")
                os.kill(engine, signal.SIGSTOP)
                eventually(lambda: is_stopped(engine), "all its threads have stopped")
                second = pool.submit(machine.exec, "true")
                time.sleep(2)
                os.kill(engine, signal.SIGCONT)
                guest_s = ((second.result().ended_ns or 0) - (first.ended_ns or 0)) / 1e9
                if time.monotonic() - began < 4:  # Or else it was too far behind to wait for.
                    return guest_s
    return None


def test_a_command_waits_for_its_cluster_to_catch_up():
    # With little work, even a slow computer catches up before the command's wait is over.
    light = guest_s_across_a_pause_of_the_engine({}, 0.05)
    assert light is not None and light > 1.5
    # With much, not even a fast one catches up before the engine has read the command.
    heavy = guest_s_across_a_pause_of_the_engine({}, 0.002, attempts=3)
    assert heavy is None or heavy > 1.5
    planted = guest_s_across_a_pause_of_the_engine({"COPPICE_PLANT": "pacer.never_wait"}, 0.002)
    assert planted is not None and planted < 1


def test_an_idle_clock_stops_and_goes_on_from_there(fleet, base):
    [idle], [always] = base.fork(1, idle=0.5), base.fork(1)
    assert idle["m0"].exec("sleep 2; echo awake").stdout == "awake\n", "a command is a use"
    eventually(lambda: idle.status().activity.idle, "its clock stops")
    stopped, began = idle.status(), always.clock_ns()["m0"]
    eventually(lambda: always.clock_ns()["m0"] > began + 3 * 10**9, "its sibling has run on")
    assert idle.status().moment == stopped.moment and stopped.activity.pace == 0

    ended_ns = idle["m0"].exec("true").ended_ns
    assert ended_ns and 0 < ended_ns - stopped.moment.instant_ns < 10**9
    [child] = idle.fork(1)
    eventually(
        lambda: child.clock_ns()["m0"] > ended_ns + 2 * 10**9, "a child does not inherit it"
    )


def test_the_idle_limit_outlives_a_restart():
    with LocalFleet("4GiB", threads=2) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", idle=0.2)
        local.down()
        local.up()
        cluster["m0"].exec("true").check()
        eventually(lambda: cluster.status().activity.idle, "its clock stops")

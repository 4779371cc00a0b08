"""A group's command, advance or fault is refused only if no member has had it."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from outages import connect_to, kill
from waiting import PATIENCE_S, eventually

import coppice
from coppice import arguments, errors
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api

CALLS = ["exec", "relayed exec", "advance", "partition"]
TALLY = "echo ran >> /run/tally; cat /run/tally"
GATED = f"{TALLY}; until test -e /run/go; do sleep 0.1; done"


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    env = {"COPPICE_PLANT": "placement.lenient", "COPPICE_REBALANCE": "off"}
    with LocalFleet(memory="3GiB", hosts=3, threads=2, env=env) as local:
        yield local


@pytest.fixture
def base(fleet) -> coppice.Cluster:
    return fleet.create("minimal", clock="stepped", host="h0")


def send(fleet: coppice.Fleet, call: str, clusters, request_id: str) -> list[Any]:
    """Gives each member's output or the type of its error, if the call has results."""
    group, ids = fleet.group(clusters), [each.id for each in clusters]
    if call == "exec":
        results = group.exec(TALLY, "m0", request_id=request_id)
        return [type(each.error) if each.error else each.stdout for each in results]
    if call == "relayed exec":
        request = api.ExecRequest(
            request_id=request_id,
            targets=[api.Target(cluster=each, machine="m0") for each in ids],
            task=arguments.command(TALLY, None, None, None),
        )
        return [
            type(errors.from_message(each.end.error))
            if each.end.HasField("error")
            else each.stdout.decode()
            for each in fleet._connection.call("Exec", request, api.ExecReply).results
        ]
    if call == "advance":
        group.advance(1, request_id=request_id)
    else:
        fault = api.Fault(partition={"sides": [{"names": ["m0"]}]})
        inject = api.InjectRequest(request_id=request_id, clusters=ids, fault=fault)
        fleet._connection.call("Inject", inject, api.InjectReply)
    return []


def times_had(cluster: coppice.Cluster, call: str) -> int:
    return sum(each.kind == call.split()[-1] for each in cluster.history())


@pytest.mark.parametrize("call", CALLS)
def test_a_pruned_member_refuses_a_request_that_has_not_begun(fleet, base, call):
    near, far, doomed = group = base.fork(3, hosts=["h0", "h1", "h2"])
    doomed.prune()
    with pytest.raises(coppice.NotFound, match=doomed.id):
        send(fleet, call, group, f"random:{base.id}")
    assert [each.status().moment for each in (near, far)] == [group.cut.moment] * 2


@pytest.mark.parametrize("doomed_on", ["h0", "h1", "h2"])
@pytest.mark.parametrize("call", CALLS)
def test_a_retry_finishes_what_one_owner_began_before_a_prune(fleet, base, call, doomed_on):
    [doomed], [near, far] = base.fork(1, hosts=[doomed_on]), base.fork(2, hosts=["h0", "h1"])
    send(fleet, call, [near], f"random:{base.id}")  # As if the other parts had been lost.
    doomed.prune()
    for _ in range(2):
        told = send(fleet, call, [far, doomed, near], f"random:{base.id}")
        assert told == (["ran\n", coppice.ClusterNotFound, "ran\n"] if "exec" in call else [])
        assert [times_had(each, call) for each in (near, far)] == [1, 1]
        assert near.digest() == far.digest()


@pytest.mark.parametrize("call", CALLS)
def test_a_retry_finishes_what_only_a_pruned_member_had_begun(fleet, base, call):
    doomed, other = group = base.fork(2, hosts=["h0", "h1"])
    send(fleet, call, [doomed], f"random:{base.id}")  # As if the other part had been lost.
    [heir] = doomed.fork()
    doomed.prune()
    assert times_had(heir, call) == 1
    with pytest.raises(coppice.NotFound, match=doomed.id):
        send(fleet, call, group, f"random:not {base.id}")
    told = send(fleet, call, group, f"random:{base.id}")
    assert told == ([coppice.ClusterNotFound, "ran\n"] if "exec" in call else [])
    assert times_had(other, call) == 1
    assert other.digest() == heir.digest()


def test_a_fault_that_lives_on_in_a_forks_fork_is_not_refused(fleet, base):
    [doomed] = base.fork()
    send(fleet, "partition", [doomed], f"random:{base.id}")  # As if the answer had been lost.
    first, second = doomed.fork() + doomed.fork()
    [heir] = second.fork()
    fleet.group([doomed, first, second]).prune()
    send(fleet, "partition", [doomed], f"random:{base.id}")
    assert times_had(heir, "partition") == 1


@pytest.mark.parametrize("call", ["exec", "advance", "partition"])
def test_a_member_is_pruned_while_its_host_restarts(local, fleet, base, call):
    [near], [far, doomed] = base.fork(1, hosts=["h0"]), base.fork(2, hosts=["h1"])
    kill(local, "h1")
    with ThreadPoolExecutor() as threads:
        told = threads.submit(send, fleet, call, [near, far, doomed], f"id of {base.id}")
        eventually(lambda: times_had(near, call), "the other host has begun")
        doomed.prune()
        local.up()
        assert told.result()[:2] == (["ran\n"] * 2 if call == "exec" else [])
    assert near.digest() == far.digest()


def test_a_running_command_outlasts_a_prune_and_a_move(fleet, base):
    doomed, mover, stayer = group = base.fork(3, clock="live", hosts=["h0"])
    with ThreadPoolExecutor() as threads:
        told = threads.submit(group.exec, GATED, deadline=2 * PATIENCE_S)
        eventually(lambda: all(times_had(each, "exec") for each in group), "it has begun")
        doomed.prune()
        fleet.get(mover.id).move("h1")
        fleet.group([fleet.get(mover.id), stayer]).exec("touch /run/go")
        results = told.result()
    named = [(cluster.id, machine.name) for cluster in group for machine in cluster]
    assert [(each.cluster_id, each.machine) for each in results] == named
    assert [type(each.error) for each in results[:5]] == [coppice.ClusterNotFound] * 5
    assert [each.stdout for each in results[5:]] == ["ran\n"] * 10


def test_an_advance_passes_over_a_member_that_is_pruned_on_the_way(base):
    base["m0"].exec("(while :; do :; done) >/dev/null 2>&1 &")  # So that it takes some time.
    doomed, *healthy = group = base.fork(3, hosts=["h0", "h1"])
    with ThreadPoolExecutor() as threads:
        told = threads.submit(group.advance, 3)
        eventually(lambda: times_had(doomed, "advance"), "it has begun")
        doomed.prune()
        told.result()
    due_ns = group.cut.moment.instant_ns + 3 * 10**9
    assert [each.status().moment.instant_ns for each in healthy] == [due_ns] * 2


def test_a_paused_member_has_an_error_of_its_own_once_a_command_has_begun(fleet, base):
    [near], [far, halted] = base.fork(1, hosts=["h0"]), base.fork(2, hosts=["h1"])
    send(fleet, "exec", [near], "random:tally")
    halted.pause()
    told = send(fleet, "exec", [near, far, halted], "random:tally")
    assert told == ["ran\n", "ran\n", coppice.Paused]


def test_a_quarantined_member_refuses_all_or_leaves_the_outcome_open():
    env = {"COPPICE_PLANT": "fragile-console,placement.lenient"}
    with LocalFleet("3GiB", 2, threads=2, env=env) as local, local.connect(PATIENCE_S) as fleet:
        base = fleet.create("minimal", clock="stepped", host="h0")
        sick, healthy = group = base.fork(2, hosts=["h0", "h1"])
        with pytest.raises(coppice.Quarantined):
            sick["m2"].exec("echo crash the engine > /dev/console; sleep 1")
        for call in CALLS:
            with pytest.raises(coppice.Quarantined):
                send(fleet, call, group, f"random:{call}")
        assert healthy.status().moment == group.cut.moment

        for call in CALLS:
            send(fleet, call, [healthy], f"random:{call}")
        assert send(fleet, "exec", group, "random:exec") == [coppice.Quarantined, "ran\n"]
        with connect_to(local, "h1") as impatient:
            for call in "advance", "partition":
                with pytest.raises(coppice.Unavailable, match="has begun.*quarantined"):
                    send(impatient, call, group, f"random:{call}")
        sick.prune()
        for call in "advance", "partition":
            send(fleet, call, group, f"random:{call}")
            assert times_had(healthy, call) == 1


def test_each_member_runs_its_own_command_once(base):
    group = base.fork(6, hosts=["h0", "h1", "h2"])
    assert len({each.host for each in group}) == 3
    commands = [f"echo {index} >> /run/tally; cat /run/tally" for index in range(6)]
    for _ in range(2):
        results = group.exec_each(commands, request_id="each")
        assert [(each.cluster_id, each.stdout) for each in results] == [
            (cluster.id, f"{index}\n") for index, cluster in enumerate(group) for _ in base.machines
        ]
    with pytest.raises(errors.InvalidRequest):
        group.exec_each(commands[::-1], request_id="each")
    with pytest.raises(errors.InvalidRequest):
        group.exec_each([*commands[:5], []])
    with pytest.raises(errors.InvalidRequest, match="5 commands for 6 clusters"):
        group.exec_each(commands[:5])
    assert [each.stdout for each in group.exec("wc -l < /run/tally", "m0")] == ["1\n"] * 6


def test_one_host_passes_on_each_members_own_command(fleet, base):
    group = base.fork(3, hosts=["h0", "h1", "h2"])
    request = api.ExecRequest(
        targets=[api.Target(cluster=each.id, machine="m0") for each in group],
        task=arguments.command("echo common", None, None, None),
        cluster_tasks={
            each.id: arguments.command(["echo", each.id], None, None, None) for each in group[1:]
        },
        request_id="passed on",
    )
    results = fleet._connection.call("Exec", request, api.ExecReply).results
    assert [each.stdout.decode().strip() for each in results] == [
        "common",
        group[1].id,
        group[2].id,
    ]


def test_a_refused_advance_is_not_ended_by_a_pause_before_its_repeat(base):
    group = base.fork(4, hosts=["h0", "h1"])
    rest = group[:3]
    group[3].prune()
    with pytest.raises(coppice.ClusterNotFound):
        group.advance(1, request_id=base.id)
    rest.pause()
    rest.resume()
    rest.advance(1, request_id=base.id)
    assert [times_had(each, "advance") for each in rest] == [1] * 3

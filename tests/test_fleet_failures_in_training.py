"""A failure of the fleet is raised. It is never scored, nor shown to an agent as an observation."""

import asyncio
import dataclasses
import io
import json
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from unittest import mock

import pytest
from lock_task import DIGITS, LOCK, dial
from outages import kill, paused
from test_gymnasium import ID, gymnasium  # noqa: F401
from waiting import PATIENCE_S, eventually

import coppice
import coppice.aio
from coppice import deadlines, errors, rl
from coppice.adapters.failures import Attempt
from coppice.blocking.connection import Connection
from coppice.cancellations import CancelScope
from coppice.local import LocalFleet
from coppice.mcp.server import Server
from coppice.mcp.tools import FleetTools, TaskTools
from coppice.rl import endings
from coppice.v1 import coppice_pb2 as api

SPIN = "while :; do :; done"
FAILURES = {
    "abandoned": (api.Error.CANCELLED, "no client had waited for 30 s"),
    "forgotten": (api.Error.RESULT_LOST, "this request ran earlier, and its result is gone"),
    "damaged": (api.Error.DATA_LOSS, "a replay differed"),
    "full": (api.Error.DISK_FULL, "the host has no room"),
}


@pytest.fixture(params=FAILURES)
def failing(request):
    """Within this, each task whose description has the given word ends with the failure."""
    reason, message = FAILURES[request.param]
    call = Connection.call

    @contextmanager
    def failing(word: str) -> Iterator[None]:
        def spoil(connection, method, asked, *rest):
            reply = call(connection, method, asked, *rest)
            for result in reply.results if method == "Exec" and word in str(asked.task) else ():
                result.end.error.CopyFrom(api.Error(reason=reason, message=message))
            return reply

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Connection, "call", spoil)
            yield

    setattr(failing, "message", message)
    return failing


def test_it_is_neither_scored_nor_observed(fleet, failing):
    own_probe = {"own": lambda cluster: all(each.ok for each in cluster.exec("echo own"))}
    with rl.start(fleet, dataclasses.replace(LOCK, goals={**LOCK.goals, **own_probe})) as episode:
        episode.act(dial(DIGITS))
        for word in "/dial", "/precious", "/proc/loadavg", "echo own":
            with failing(word), pytest.raises(coppice.Error, match=failing.message):
                episode.score()
        assert episode.score().reward == 1
        with failing("hostname"), pytest.raises(coppice.Error, match=failing.message):
            episode.act("hostname")
        assert len(episode.steps) == 1
        with pytest.raises(rl.EpisodeVoid, match=failing.message):
            episode.score()


def test_it_does_not_pass_for_a_fault_that_was_injected(fleet, failing):
    task = dataclasses.replace(LOCK, inject=lambda cluster: cluster.exec("echo unchecked"))
    with failing("unchecked"), pytest.raises(coppice.Error, match=failing.message):
        with rl.start(fleet, task):
            pass


def test_a_probe_that_its_host_kills_is_not_scored(fleet):
    def cancelled(cluster: coppice.Cluster) -> bool:
        cluster._connection.cancel("the probe", [cluster._record])
        return cluster["m0"].exec("true", request_id="the probe").ok

    task = dataclasses.replace(LOCK, goals={"goal": cancelled}, healthy=True)
    with rl.start(fleet, task) as episode:
        with pytest.raises(errors.TaskFailed, match="was cancelled"):
            episode.score()


def test_gymnasium_pays_nothing_for_an_episode_that_it_hit(gymnasium, local, failing):  # noqa: F811
    single = gymnasium.make(ID, task=LOCK, dir=local.dir)
    vector = gymnasium.make_vec(ID, num_envs=2, task=LOCK, dir=local.dir)
    for env, cut_short, done in (single, "hostname", "done"), (
        vector,
        ["hostname"] * 2,
        ["done"] * 2,
    ):
        env.reset()
        with failing("hostname"), pytest.raises(coppice.Error, match=failing.message):
            env.step(cut_short)
        with pytest.raises(gymnasium.error.ResetNeeded):
            env.step(done)
        env.reset()
        env.step(done)
        env.close()


def answer(tools: object, name: str, **arguments: object) -> dict:
    server = Server(tools, "0", output := io.StringIO())
    call = {"id": 1, "method": "tools/call", "params": {"name": name, "arguments": arguments}}
    server.serve([json.dumps(call).encode()])
    server._threads.shutdown()
    return json.loads(output.getvalue())


def test_mcp_tells_the_client_and_not_the_model(fleet, failing):
    with coppice.Lease(fleet) as lease:
        one_try = TaskTools(lease, LOCK)
        with failing("hostname"):
            assert failing.message in answer(one_try, "act", action="hostname")["error"]["message"]
            place = {"cluster": fleet.list()[0].id, "machine": "m0"}
            assert "error" in answer(FleetTools(lease), "exec", **place, command="hostname")
        assert "void" in answer(one_try, "submit")["error"]["message"]


def test_a_host_that_is_merely_slow_voids_the_try(monkeypatch):
    with LocalFleet(memory="2GiB", threads=1, overcommit=8) as local, local.connect() as fleet:
        with coppice.Lease(fleet) as lease:
            one_try = TaskTools(lease, LOCK)
            one_try.incident()
            rivals = fleet.create("minimal", "stepped").fork(4, clock="live")
            rivals.exec("md5sum /dev/zero >/dev/null 2>&1 &", "m0")
            monkeypatch.setattr("coppice.mcp.tools._DEADLINE_S", 2)
            assert "deadline" in answer(one_try, "act", action=SPIN)["error"]["message"]
            assert "void" in answer(one_try, "submit")["error"]["message"]


@pytest.mark.parametrize("stopped_by", ["deadline", "client"])
def test_a_guest_that_is_slow_on_a_whole_core_does_not_void_the_try(fleet, monkeypatch, stopped_by):
    monkeypatch.setattr("coppice.mcp.tools._FAIR_SHARE", 0.05)  # Other tests share this core.
    with coppice.Lease(fleet) as lease:
        one_try, scope = TaskTools(lease, LOCK), CancelScope()
        one_try.act(dial(3))
        with monkeypatch.context() as patch, scope.applied():
            if stopped_by == "deadline":
                patch.setattr("coppice.mcp.tools._DEADLINE_S", 4)
            else:
                threading.Timer(4, scope.cancel).start()
            assert "too much real time" in one_try.act(SPIN)
        one_try.act(dial(1))
        assert one_try.submit()["reward"] == 2 / 3


def test_an_action_that_is_cancelled_at_once_does_not_void_the_try(fleet, monkeypatch):
    monkeypatch.setattr("coppice.mcp.tools._FAIR_SHARE", 100)  # As if no work had been sampled.
    monkeypatch.setattr("coppice.mcp.tools.time", mock.Mock(monotonic=iter([0, 0.1]).__next__))
    with coppice.Lease(fleet) as lease, ThreadPoolExecutor() as threads:
        one_try, scope = TaskTools(lease, LOCK), CancelScope()
        one_try.incident()
        acting = threads.submit(scope.applied()(one_try.act), SPIN)
        eventually(lambda: SPIN in str(list(lease.clusters()[0].history())), "the action has begun")
        scope.cancel()
        assert "too much real time" in acting.result()


def test_an_action_that_is_cancelled_after_an_outage_voids_the_try(local, fleet, monkeypatch):
    monkeypatch.setattr("coppice.mcp.tools._FAIR_SHARE", 0)  # No service makes up for the outage.
    with coppice.Lease(fleet) as lease, ThreadPoolExecutor() as threads:
        one_try, scope = TaskTools(lease, LOCK), CancelScope()
        one_try.incident()
        acting = threads.submit(scope.applied()(one_try.act), SPIN)
        eventually(lambda: SPIN in str(list(lease.clusters()[0].history())), "the action has begun")
        with paused(local, "h0"):
            time.sleep(5.5)
        scope.cancel()
        assert isinstance(acting.exception(), endings.FleetFailure)
        assert "void" in answer(one_try, "submit")["error"]["message"]


def test_a_deadline_that_a_fleets_user_chose_leaves_no_score(fleet, monkeypatch):
    with coppice.Lease(fleet) as lease:
        tools = FleetTools(lease)
        monkeypatch.setitem(rl.TASKS, "lock", LOCK)
        cluster = tools.start_task("lock")["cluster"]
        answer(tools, "read_file", cluster=cluster, machine="m0", path="/nowhere")
        assert tools.score(cluster)["reward"] == 0
        answer(tools, "exec", cluster=cluster, machine="m0", command=SPIN, deadline=0.5)
        assert "void" in answer(tools, "score", cluster=cluster)["error"]["message"]


def test_mcp_does_not_blame_the_model_for_a_deadline_in_an_outage(monkeypatch):
    with LocalFleet(memory="2GiB", threads=2) as local, local.connect(PATIENCE_S) as fleet:
        with coppice.Lease(fleet, ttl=3600) as lease:
            one_try = TaskTools(lease, LOCK)
            one_try.incident()
            kill(local, "h0")
            with monkeypatch.context() as patch:
                patch.setattr("coppice.mcp.tools._DEADLINE_S", 2)
                acted = answer(one_try, "act", action="hostname")
            local.up()
            assert "error" in acted
            assert "void" in answer(one_try, "submit")["error"]["message"]


def test_cancelling_a_call_ends_its_wait_for_the_fleet():
    with LocalFleet(memory="1GiB", threads=1) as local, local.connect(PATIENCE_S) as fleet:
        kill(local, "h0")
        (scope := CancelScope()).cancel()
        with scope.applied(), deadlines.limit(4), pytest.raises(coppice.Error) as raised:
            fleet.list()
    assert raised.type is not coppice.DeadlineExceeded


def test_cancelling_an_episode_does_not_wait_for_the_end_of_an_outage():
    async def play(local, is_down: asyncio.Event) -> None:
        async with coppice.aio.connect(local.dir, patience=3 * PATIENCE_S) as fleet:
            async with rl.aio.start(fleet, LOCK) as start, (await start.fork())[0] as episode:
                kill(local, "h0")
                is_down.set()
                await episode.score()

    with LocalFleet(memory="2GiB", threads=2) as local:
        assert asyncio.run(ends_when_cancelled(partial(play, local)))


def test_cancelling_a_start_does_not_wait_for_its_first_boot(local, fleet, tmp_path):
    endless = '[[setup]]\nname = "endless"\nrun = "while :; do :; done"\n'
    (tmp_path / "environment.toml").write_text(f'machines = 1\nmemory = "512MiB"\n{endless}')

    async def play(is_booting: asyncio.Event) -> None:
        task, loop = (
            dataclasses.replace(LOCK, environment=str(tmp_path)),
            asyncio.get_running_loop(),
        )

        def progress(line: str) -> None:
            if "boot" in line.lower():
                loop.call_soon_threadsafe(is_booting.set)

        async with coppice.aio.connect(local.dir) as own, rl.aio.start(
            own, task, progress=progress
        ):
            pass

    assert asyncio.run(ends_when_cancelled(play))
    assert fleet.list() == []


async def ends_when_cancelled(play) -> bool:
    """`play` is given an event to set when it is to be cancelled."""
    playing = asyncio.create_task(play(now := asyncio.Event()))
    await asyncio.wait_for(now.wait(), PATIENCE_S)
    playing.cancel()
    await asyncio.wait([playing], timeout=25)
    return playing.cancelled()


def test_a_time_limit_is_not_the_agents_doing_if_its_cluster_was_short_of_a_core():
    with LocalFleet(memory="2GiB", threads=1, overcommit=8) as local, local.connect() as fleet:
        group = fleet.create("minimal", "stepped").fork(4, clock="live")
        group.exec("md5sum /dev/zero >/dev/null 2>&1 &")
        began = time.monotonic()
        with closing(Attempt(group[0])) as attempt:
            eventually(
                lambda: attempt.lost_time().starved_s > 0.6 * (time.monotonic() - began) > 2,
                "it has waited for most of the time",
            )
        starved = attempt.lost_time()._replace(out_of_reach_s=0)
        with pytest.raises(endings.FleetFailure, match="for a core"):
            endings.require_time_was_policys(starved.starved_s / 0.6, starved)
        endings.require_time_was_policys(3 * starved.starved_s, starved)

"""Calls that an asyncio program makes at once share a stream, and behave as they would alone."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import Any

import grpc
import pytest
from outages import kill, log_of, paused
from test_single_forks import FIXED_ROOM
from waiting import PATIENCE_S

import coppice
import coppice.aio
from coppice.aio import Machine
from coppice.envelopes import Envelopes
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api

COPIES = 6
VERBOSE = {"COPPICE_LOG": "debug"}
WAITS = "until [ -e /run/go ]; do sleep 0.1; done"


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    with LocalFleet("4GiB", threads=4, env=VERBOSE, overcommit=100) as local:
        yield local


@pytest.fixture
def group(fleet) -> coppice.Group:
    return fleet.create("minimal").fork(COPIES)


def play(
    local: LocalFleet, group: coppice.Group, scenario: Callable[[list[Machine]], Awaitable[None]]
) -> None:
    """Gives the scenario each copy's first machine, and checks that it has used an envelope."""

    def count_envelopes() -> int:
        return log_of(local, "h0").count('"method":"Enclose"')

    async def run() -> None:
        async with coppice.aio.connect(local.dir) as fleet:
            machines = [(await fleet.get(each.id))["m0"] for each in group]
            before = count_envelopes()
            await asyncio.wait_for(scenario(machines), 5 * PATIENCE_S)
            await until(lambda: count_envelopes() > before)

    asyncio.run(run())


async def until(condition: Callable[[], object]) -> None:
    async def poll() -> None:
        while not condition():
            await asyncio.sleep(0.05)

    await asyncio.wait_for(poll(), PATIENCE_S)


def begin(machines: list[Machine], script: str, **options: Any) -> list[Any]:
    return [asyncio.ensure_future(each.exec(script, **options)) for each in machines]


def test_each_has_its_own_answer_or_error_and_none_waits_for_another(local, group):
    async def scenario(machines):
        group[1].prune()
        calls = [
            *begin(machines[:1], WAITS),
            *begin(machines[1:2], "true"),
            *begin(machines[2:3], "head -c 3M /dev/zero"),
            *begin(machines[3:4], "yes", max_output=100),
            *begin(machines[4:], "echo hello; exit 3"),
        ]
        gone, large, endless, *rest = await asyncio.gather(*calls[1:], return_exceptions=True)
        assert isinstance(gone, coppice.ClusterNotFound)
        assert large.stdout_bytes == bytes(3 << 20)
        assert isinstance(endless, coppice.OutputLimit)
        assert [(each.cluster_id, each.stdout, each.exit_code) for each in rest] == [
            (each.id, "hello\n", 3) for each in group[4:]
        ]
        assert not calls[0].done()
        await machines[0].write("/run/go", "")
        assert (await calls[0]).ok

    play(local, group, scenario)


def test_a_waiting_fork_that_is_cancelled_leaves_the_queue_and_the_others_stay():
    with LocalFleet("2GiB", env=VERBOSE | FIXED_ROOM) as local, local.connect() as fleet:
        base = fleet.create("minimal", "stepped")
        with pytest.raises(coppice.BudgetExceeded):
            while True:
                base.fork(2)

        def count_waiting() -> int:
            return fleet.hosts()[0].counters["waiting_forks"]

        async def scenario(machines):
            connection = machines[0]._connection
            # Not `fork`, whose clean-up after a cancellation would hide what the stream did.
            requests = [
                api.ForkRequest(cluster=base.id, count=2, wait_us=10**9) for _ in range(5)
            ]
            calls = [asyncio.ensure_future(connection.call("Fork", r, object)) for r in requests]
            await until(lambda: count_waiting() == 5)
            calls.pop(2).cancel()
            await until(lambda: count_waiting() == 4)
            fleet.list()[1:].prune()
            await asyncio.gather(*calls)
            assert len(fleet.list()) == 1 + 4 * 2

        play(local, fleet.group([base]), scenario)


def test_cancelled_commands_are_killed_and_cancelled_forks_leave_nothing(local, fleet, group):
    def count_sleepers() -> int:
        return sum(each.ok for each in group.exec("grep -qs 8640[0] /proc/*/cmdline", "m0"))

    async def cancel(calls: list[Any]) -> None:
        for call in calls:
            call.cancel()
        outcomes = await asyncio.gather(*calls, return_exceptions=True)
        assert all(isinstance(each, asyncio.CancelledError) for each in outcomes)

    async def scenario(machines):
        calls = begin(machines, "sleep 86400")
        await until(lambda: count_sleepers() == COPIES)
        await cancel(calls[:2])
        await until(lambda: count_sleepers() == COPIES - 2)
        await cancel(calls[2:])
        await until(lambda: count_sleepers() == 0)

        parent = coppice.aio.Cluster(machines[0]._connection, machines[0]._cluster)
        before = len(fleet.list())
        with paused(local, "h0"):
            forks = [asyncio.ensure_future(parent.fork(1)) for _ in range(COPIES)]
            await asyncio.sleep(0.2)
            cancelling = asyncio.ensure_future(cancel(forks[1:]))
            await asyncio.sleep(0.1)
        await asyncio.gather(cancelling, forks[0])
        await until(lambda: len(fleet.list()) == before + 1)

    play(local, group, scenario)


def test_they_leave_a_frozen_host_for_its_heir(monkeypatch):
    monkeypatch.setitem(coppice.ping_timeout.FIRST_TIMEOUTS_MS, "usual", 3_600_000)
    with LocalFleet("2GiB", 3, 2) as local, local.connect() as fleet:
        root = fleet.create("minimal", "stepped", host="h1")

        async def scenario() -> list[coppice.Result]:
            async with coppice.aio.connect(local.dir) as client:
                machines = list((await client.get(root.id)).machines)
                await machines[0].exec("true")
                with paused(local, "h1"):
                    script = "echo once >> /run/notes; cat /run/notes"
                    return await asyncio.gather(*begin(machines, script, deadline=120))

        assert [each.stdout for each in asyncio.run(scenario())] == ["once\n"] * 5


def test_a_deadline_passes_though_the_host_is_frozen_and_ends_only_its_own_call(local, group):
    async def scenario(machines):
        with paused(local, "h0"):
            [hurried] = begin(machines[:1], WAITS, deadline=0.1)
            patient = begin(machines[1:], "echo once >> /run/notes; cat /run/notes")
            with pytest.raises(coppice.DeadlineExceeded):
                await hurried
        assert {each.stdout for each in await asyncio.gather(*patient)} == {"once\n"}

    play(local, group, scenario)


def test_each_runs_once_though_the_host_dies_under_the_stream(local, group):
    async def scenario(machines):
        calls = begin(machines, f"echo once >> /run/notes; {WAITS}; cat /run/notes")
        await until(lambda: all(each.ok for each in group.exec("test -s /run/notes", "m0")))
        kill(local, "h0")
        await asyncio.to_thread(local.up)
        await asyncio.gather(*begin(machines, "touch /run/go"))
        assert {each.stdout for each in await asyncio.gather(*calls)} == {"once\n"}

    play(local, group, scenario)


def test_calls_stay_together_when_each_must_first_ask_for_a_revision(local, group):
    async def scenario(machines):
        machines[0]._connection._first_sends._latest = None  # As after ten seconds of thought.
        before = log_of(local, "h0").count('"method":"Enclose"')
        assert all(each.ok for each in await asyncio.gather(*begin(machines, "true")))
        await until(lambda: log_of(local, "h0").count('"method":"Enclose"') == before + 2)

    play(local, group, scenario)


def test_revisions_that_come_one_by_one_are_handed_over_together():
    streams: list[list[str]] = []

    class Stream:
        """Answers each call in a message of its own, many turns of the loop after the last."""

        def __init__(self, messages: AsyncIterator[api.EncloseRequest]) -> None:
            self._messages = messages

        async def __aiter__(self) -> AsyncIterator[api.EncloseReply]:
            first = await anext(self._messages)
            streams.append([each.ListFields()[0][0].name for each in first.calls])
            for number in range(len(first.calls)):
                for _ in range(10):
                    await asyncio.sleep(0)
                yield api.EncloseReply(answers=[{"call": number}])

        def cancel(self) -> None:
            pass

    async def ask_and_fork(envelopes: Envelopes) -> None:
        await envelopes.send(api.EnvironmentsRequest(), (), None)
        await envelopes.send(api.ForkRequest(), (), None)

    async def run() -> None:
        envelopes = Envelopes(Stream)
        await asyncio.gather(*(ask_and_fork(envelopes) for _ in range(COPIES)))

    asyncio.run(run())
    assert streams == [["environments"] * COPIES, ["fork"] * COPIES]


def test_an_envelope_with_too_many_calls_is_refused(fleet):
    enclose: Any = fleet._connection._channel(fleet.hosts()[0].address).methods["Enclose"]
    with pytest.raises(grpc.RpcError, match="up to 1024 calls"):
        list(enclose(iter([api.EncloseRequest(calls=[{"fork": {}}] * 1025)])))


def test_a_client_may_close_its_side_at_once_and_name_calls_that_it_never_made(fleet, group):
    enclose: Any = fleet._connection._channel(fleet.hosts()[0].address).methods["Enclose"]
    forks = [{"fork": {"cluster": id, "count": 1}} for id in (group[0].id, "nothing")]
    messages = [
        api.EncloseRequest(calls=[*forks, {}]),
        api.EncloseRequest(abandoned=[3, 2**32 - 1]),
    ]
    answers = {each.call: each for reply in enclose(iter(messages)) for each in reply.answers}
    assert api.ForkReply.FromString(answers[0].reply).clusters[0].parent_id == group[0].id
    assert answers[1].code == grpc.StatusCode.NOT_FOUND.value[0]
    assert answers[2].code == grpc.StatusCode.INVALID_ARGUMENT.value[0]

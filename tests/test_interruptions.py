"""A Python client that is interrupted leaves no cluster that it was not told of."""

import asyncio

import pytest
from endless import SLEEP, cancels
from waiting import PATIENCE_S, eventually

import coppice
from coppice.aio.connection import Connection as AsyncConnection
from coppice.blocking.connection import Connection


@pytest.fixture
def parent(fleet) -> coppice.Cluster:
    return fleet.create("minimal", paused=True)


@pytest.fixture
def interrupt_next_call(monkeypatch):
    """At the worst moment: the fleet has done it, and the caller has not yet heard."""
    monkeypatch.setattr("coppice.blocking.connection._UNDO_S", None)  # The machine may be slow.
    retry = Connection.retry

    def interrupt(error: type[BaseException] = KeyboardInterrupt) -> None:
        def interrupted(*arguments, **options):
            monkeypatch.setattr(Connection, "retry", retry)
            retry(*arguments, **options)
            raise error

        monkeypatch.setattr(Connection, "retry", interrupted)

    return interrupt


@pytest.mark.parametrize("call", ["fork", "create"])
def test_ctrl_c_prunes_what_was_made_unless_it_can_be_asked_for(
    fleet, parent, interrupt_next_call, call
):
    def make(**options):
        if call == "fork":
            return parent.fork(3, paused=True, **options)
        return [fleet.create("minimal", paused=True, **options)]

    interrupt_next_call()
    with pytest.raises(KeyboardInterrupt):
        make()
    assert fleet.list() == [parent]

    interrupt_next_call()
    with pytest.raises(KeyboardInterrupt):
        make(request_id=parent.id)
    kept = set(fleet.list()) - {parent}
    assert kept == set(make(request_id=parent.id))


def test_a_cancelled_task_prunes_its_fork(local, fleet, parent, monkeypatch):
    monkeypatch.setattr("coppice.aio.connection._UNDO_S", None)
    retry = AsyncConnection.retry

    async def cancelled(*arguments, **options):
        await retry(*arguments, **options)
        task = asyncio.current_task()
        assert task
        task.cancel()
        await asyncio.sleep(0)

    async def main():
        async with coppice.aio.connect(local.dir) as connection:
            handle = await connection.get(parent.id)
            monkeypatch.setattr(AsyncConnection, "retry", cancelled)
            with pytest.raises(asyncio.CancelledError):
                await asyncio.create_task(handle.fork(3, paused=True))

    asyncio.run(main())
    assert fleet.list() == [parent]


def test_a_block_prunes_the_rest_of_a_group_whose_keep_was_interrupted(
    fleet, parent, interrupt_next_call
):
    with pytest.raises(KeyboardInterrupt), parent.fork(3, paused=True) as group:
        interrupt_next_call()
        group.keep(group[0])
    assert set(fleet.list()) == {parent, group[0]}


def test_ctrl_c_kills_a_process_whose_handle_was_never_returned(fleet, interrupt_next_call):
    machine = fleet.create("minimal", "stepped")["m0"]
    interrupt_next_call()
    with pytest.raises(KeyboardInterrupt):
        machine.start(["sleep", "77777"])
    assert machine.exec("sleep 1; grep -lsx sleep /proc/*/comm").stdout == ""


def test_ctrl_c_prunes_a_fork_though_the_host_that_last_answered_is_gone(
    fleet, parent, interrupt_next_call, monkeypatch
):
    def undo_beside_a_dead_host(*arguments):
        fleet._connection._last_answered = "127.0.0.1:1"
        undo(*arguments)

    undo = fleet._connection.undo
    monkeypatch.setattr(fleet._connection, "undo", undo_beside_a_dead_host)
    monkeypatch.setattr("coppice.deadlines.GRACE_S", PATIENCE_S)
    interrupt_next_call()
    with pytest.raises(KeyboardInterrupt):
        parent.fork(3, paused=True)
    assert fleet.list() == [parent]


@pytest.mark.parametrize("error", [SystemExit, TimeoutError])
def test_whatever_a_signals_handler_raises_undoes_a_birth(
    fleet, parent, interrupt_next_call, error
):
    for make in lambda: parent.fork(3, paused=True), lambda: fleet.create("minimal", paused=True):
        interrupt_next_call(error)
        with pytest.raises(error):
            make()
        assert fleet.list() == [parent]


def test_a_task_that_is_cancelled_at_every_await_still_cleans_up(local, fleet):
    """anyio cancels in this way."""
    base = fleet.create("minimal", "stepped")

    def await_clean_up() -> None:
        [cancel] = eventually(lambda: cancels(base), "the command is killed")
        assert "had gone" not in cancel
        eventually(lambda: fleet.list() == [base], "the fork is gone")

    async def work(handle):
        async with await handle.fork(2):
            await handle["m0"].exec(SLEEP)

    async def main():
        async with coppice.aio.connect(local.dir) as connection:
            task = asyncio.create_task(work(await connection.get(base.id)))
            await asyncio.to_thread(eventually, base.history, "the command has begun")
            while task.cancel():
                await asyncio.sleep(0)
            assert task.cancelled()
            await asyncio.to_thread(await_clean_up)

    asyncio.run(main())


def test_a_block_prunes_what_another_handle_has_unprotected(fleet, parent):
    with parent.fork(5, paused=True) as group:
        demoted, kept, gone = group.keep(group[:3])
        fleet.get(demoted.id).unprotect()
        fleet.get(gone.id).prune(force=True)
    assert fleet.list() == [parent, kept]

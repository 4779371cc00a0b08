"""A Python client that is interrupted leaves no cluster that it was not told of."""

import asyncio

import pytest
from waiting import PATIENCE_S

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

    def interrupted(*arguments):
        monkeypatch.setattr(Connection, "retry", retry)
        retry(*arguments)
        raise KeyboardInterrupt

    return lambda: monkeypatch.setattr(Connection, "retry", interrupted)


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

    async def cancelled(*arguments):
        await retry(*arguments)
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

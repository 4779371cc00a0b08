"""Waiting, for asyncio. Its twin is blocking/runtime.py: no other module is written twice."""

import asyncio
import functools
import inspect
import socket
import threading
import time
from collections.abc import Awaitable, Callable, Coroutine, Generator, Iterable, Iterator
from concurrent.futures import Future
from contextlib import closing, contextmanager, suppress
from typing import Any, TypeVar

import grpc

from .. import deadlines, envelopes, errors
from ..blocking.connection import Connection as BlockingConnection
from ..host_watch import Abandoned

Item = TypeVar("Item")
Value = TypeVar("Value")

_LONGEST_BLOCK_S = 1.0
# The loop holds its tasks only weakly.
_shielded_tasks: set[asyncio.Future[Any]] = set()

Envelopes = envelopes.Envelopes
Lock = asyncio.Lock
secure_channel = grpc.aio.secure_channel
sleep = asyncio.sleep


class Awaited:
    """Lets `await connect()` work as well as `async with connect()`."""

    def __await__(self: Value) -> Generator[Any, None, Value]:
        return asyncio.sleep(0, self).__await__()


class Job:
    """Calls a function in the background."""

    def __init__(self, function: Callable[..., Coroutine[Any, Any, None]], *args: Any) -> None:
        self._task = asyncio.create_task(function(*args))

    def done(self) -> bool:
        return self._task.done()

    async def join(self) -> None:
        await self._task


async def _outlast_cancellation(work: Awaitable[Value], patience_s: float | None) -> Value:
    """A cancellation is raised when the work ends, or after `patience_s`. The work then goes on."""
    task = asyncio.ensure_future(work)
    _shielded_tasks.add(task)
    task.add_done_callback(_shielded_tasks.discard)
    try:
        return await asyncio.shield(task)
    except asyncio.CancelledError:
        task.add_done_callback(lambda _: task.cancelled() or task.exception())  # Nobody else asks.
        began, left_s = time.monotonic(), patience_s
        while not task.done() and (left_s is None or left_s > 0):
            with suppress(asyncio.CancelledError):
                await asyncio.wait([task], timeout=left_s)
            if patience_s is not None:
                left_s = began + patience_s - time.monotonic()
        raise


def shielded(patience_s: float = deadlines.GRACE_S) -> Callable[[Value], Value]:
    """Decorates a clean-up, which no cancellation then ends. anyio cancels anew at every await.

    A caller that is cancelled waits up to `patience_s` for it.
    """

    def decorate(function: Any) -> Any:
        @functools.wraps(function)
        async def run(*args: Any, **options: Any) -> Any:
            return await _outlast_cancellation(function(*args, **options), patience_s)

        return run

    return decorate


async def map_at_once(
    function: Callable[[Item], Awaitable[Value]], items: Iterable[Item]
) -> list[Value]:
    """Waits for them all, even if one fails."""
    tasks = [asyncio.ensure_future(function(item)) for item in items]
    await asyncio.gather(*tasks, return_exceptions=True)
    return [task.result() for task in tasks]


async def call_for_trailers(method: Any, request: Any, **options: Any) -> tuple[Any, Any]:
    """Makes a unary gRPC call, and gives its reply and its trailers."""
    call = method(request, **options)
    return await call, await call.trailing_metadata()


def bind(channel: Any, method: Any) -> Any:
    """One of the channel's methods, ready to call."""
    return method


def connect_ahead(channel: Any) -> None:
    """Has the channel connect in the background."""
    channel.grpc.get_state(try_to_connect=True)


@contextmanager
def abandonable(channel: Any) -> Iterator[Callable[[], None]]:
    """Gives a function with which another thread ends the block's call."""
    task: Any = asyncio.current_task()
    is_inside, is_abandoned = True, False

    def cancel() -> None:
        nonlocal is_abandoned
        if is_inside and not is_abandoned:
            is_abandoned = task.cancel()

    def abandon() -> None:
        with suppress(RuntimeError):  # The loop has been closed.
            task.get_loop().call_soon_threadsafe(cancel)

    try:
        yield abandon
    except asyncio.CancelledError:
        # Since Python 3.11, a task can tell whether someone else has cancelled it too.
        if not is_abandoned or (hasattr(task, "uncancel") and task.uncancel() > 0):
            raise
        raise Abandoned from None
    finally:
        is_inside = False


def latest_revision(connection: Any) -> int | None:
    """For a call that is not awaited, and so has to block. None if no host answers soon."""
    with (
        closing(BlockingConnection(connection._folder, None)) as twin,
        deadlines.limit(_LONGEST_BLOCK_S, grace_s=0),
        suppress(errors.DeadlineExceeded, errors.Unavailable),
    ):
        twin._last_answered = connection._last_answered
        revision = twin.latest_revision()
        # Another host, if it started later, would not remember that revision.
        connection._last_answered = twin._last_answered
        return revision
    return None


@contextmanager
def interruptible(stream: Any) -> Iterator[None]:
    """A task's cancellation ends a wait for a stream by itself."""
    yield


def call_if_blocking(function: Callable[[], object]) -> None:
    """For what a call that is not awaited can do without. Here it would hold up the loop."""


async def off_loop(function: Callable[[], Value]) -> Value:
    """For work on the local disk. It is waited for even if the task is cancelled."""
    return await _outlast_cancellation(asyncio.to_thread(function), None)


async def call_apart(function: Callable[[Item], Any], item: Item) -> Any:
    """For a user's function, which may be a coroutine's or may block for minutes.

    It gets a thread of its own, since the loop's few would make siblings wait for each other.
    """
    if inspect.iscoroutinefunction(function):
        return await function(item)
    future: Future[Any] = Future()
    future.set_running_or_notify_cancel()

    def run() -> None:
        try:
            future.set_result(function(item))
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    result = await asyncio.wrap_future(future)
    return await result if inspect.isawaitable(result) else result


async def accept(listener: socket.socket) -> socket.socket:
    listener.setblocking(False)
    return (await asyncio.get_running_loop().sock_accept(listener))[0]


async def connect(address: tuple[str, int], timeout_s: float) -> socket.socket:
    """Tries each of the host's addresses for `timeout_s`."""
    loop = asyncio.get_running_loop()
    failure = OSError()
    for family, kind, _, _, to in await loop.getaddrinfo(*address, type=socket.SOCK_STREAM):
        try:
            with socket.socket(family, kind | socket.SOCK_NONBLOCK) as peer:
                await asyncio.wait_for(loop.sock_connect(peer, to), timeout_s)
                return peer.dup()
        except asyncio.TimeoutError:
            failure = TimeoutError("timed out")
        except OSError as error:
            failure = error
    raise failure


async def receive(peer: socket.socket, max_bytes: int) -> bytes:
    return await asyncio.get_running_loop().sock_recv(peer, max_bytes)


async def send(peer: socket.socket, data: bytes) -> None:
    await asyncio.get_running_loop().sock_sendall(peer, data)

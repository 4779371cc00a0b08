"""Waiting, for threads. The rest of this package is made from coppice.aio by the build."""

import socket
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, wait
from contextlib import contextmanager, suppress
from contextvars import copy_context
from typing import Any, TypeVar

import grpc

from .. import errors
from ..cancellations import Interrupted, has_scope, in_scope, is_cancelled
from ..host_watch import Abandoned

Item = TypeVar("Item")
Value = TypeVar("Value")

Lock = threading.Lock
secure_channel = grpc.secure_channel
sleep = time.sleep


class Awaited:
    pass


class Envelopes:
    """Threads have no turn in which several calls are known to be made, so each goes alone."""

    def __init__(self, enclose: Any) -> None:
        pass

    def send(self, request: Any, headers: Any, timeout_s: float | None) -> Any:
        return None


class Job:
    """Calls a function in the background."""

    def __init__(self, function: Callable[..., None], *args: Any) -> None:
        self._thread = threading.Thread(target=function, args=args, daemon=True)
        self._thread.start()

    def done(self) -> bool:
        return not self._thread.is_alive()

    def join(self) -> None:
        self._thread.join()


def shielded(patience_s: float = 0) -> Callable[[Value], Value]:
    """A thread is interrupted once for each signal, so its clean-ups need no shield."""
    return lambda function: function


def map_at_once(function: Callable[[Item], Value], items: Iterable[Item]) -> list[Value]:
    """Waits for them all, even if one fails. Ctrl-C does not wait for them, nor does an exit."""
    items = list(items)
    if len(items) <= 1:
        return [function(item) for item in items]
    futures: list[Future[Value]] = [Future() for _ in items]

    def run(item: Item, future: Future[Value]) -> None:
        try:
            future.set_result(function(item))
        except BaseException as error:
            future.set_exception(error)

    for item, future in zip(items, futures):
        Job(copy_context().run, run, item, future)
    wait(futures)
    return [future.result() for future in futures]


def call_for_trailers(method: Any, request: Any, **options: Any) -> tuple[Any, Any]:
    """A scope can end a wait for room. Its other work is ended by a request to the host."""
    if has_scope() and getattr(request, "wait_us", 0) > 0:
        call = method.future(request, **options)
        try:
            with in_scope(call.cancel):
                return call.result(), call.trailing_metadata()
        except (grpc.FutureCancelledError, errors.Error):
            raise Interrupted("the call was cancelled") from None
        finally:
            call.cancel()
    reply, call = method.with_call(request, **options)
    return reply, call.trailing_metadata()


@contextmanager
def interruptible(stream: Any) -> Iterator[None]:
    """A scope's cancellation ends the stream, and the block raises Interrupted."""
    try:
        with in_scope(stream.cancel):
            yield
    except (grpc.RpcError, errors.Error):
        if is_cancelled():
            raise Interrupted("the call was cancelled") from None
        raise


class _Method:
    """One of a channel's methods, which another thread may close at any moment."""

    def __init__(self, channel: Any, method: Any) -> None:
        self._is_closed: threading.Event = channel.closed
        self._method = method

    def __call__(self, *args: Any, **options: Any) -> Any:
        return self._call(self._method, args, options)

    def with_call(self, *args: Any, **options: Any) -> Any:
        return self._call(self._method.with_call, args, options)

    def future(self, *args: Any, **options: Any) -> Any:
        return self._call(self._method.future, args, options)

    def _call(self, function: Any, args: Any, options: Any) -> Any:
        try:
            return function(*args, **options)
        except ValueError:  # gRPC's answer to a call on a closed channel.
            if not self._is_closed.is_set():
                raise
            raise Abandoned from None


def bind(channel: Any, method: Any) -> Any:
    return _Method(channel, method)


def connect_ahead(channel: Any) -> None:
    def connect() -> None:
        with suppress(ValueError):  # The channel was closed first.
            channel.responds()

    Job(connect)


@contextmanager
def abandonable(channel: Any) -> Iterator[Callable[[], None]]:
    """Gives a function with which another thread ends the block's call.

    A blocking call can be ended only with its channel, and so with the others at that address.
    """

    def abandon() -> None:
        channel.closed.set()
        channel.grpc.close()

    yield abandon


def latest_revision(connection: Any) -> int | None:
    return int(connection.latest_revision())


def call_if_blocking(function: Callable[[], object]) -> None:
    function()


def off_loop(function: Callable[[], Value]) -> Value:
    return function()


def call_apart(function: Callable[[Item], Any], item: Item) -> Any:
    return function(item)


def accept(listener: socket.socket) -> socket.socket:
    return listener.accept()[0]


def connect(address: tuple[str, int], timeout_s: float) -> socket.socket:
    peer = socket.create_connection(address, timeout_s)
    peer.settimeout(None)
    return peer


def receive(peer: socket.socket, max_bytes: int) -> bytes:
    return peer.recv(max_bytes)


def send(peer: socket.socket, data: bytes) -> None:
    peer.sendall(data)

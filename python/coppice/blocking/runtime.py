"""Waiting, for threads. The rest of this package is made from coppice.aio by the build."""

import socket
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future, wait
from contextvars import copy_context
from typing import Any, TypeVar

import grpc

Item = TypeVar("Item")
Value = TypeVar("Value")

Interruption = KeyboardInterrupt
Lock = threading.Lock
secure_channel = grpc.secure_channel
sleep = time.sleep


class Awaited:
    pass


class Job:
    """Calls a function in the background."""

    def __init__(self, function: Callable[..., None], *args: Any) -> None:
        self._thread = threading.Thread(target=function, args=args, daemon=True)
        self._thread.start()

    def done(self) -> bool:
        return not self._thread.is_alive()

    def join(self) -> None:
        self._thread.join()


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
    reply, call = method.with_call(request, **options)
    return reply, call.trailing_metadata()


def latest_revision(connection: Any) -> int | None:
    return int(connection.latest_revision())


def off_loop(function: Callable[[], Value]) -> Value:
    return function()


def accept(listener: socket.socket) -> socket.socket:
    return listener.accept()[0]


def receive(peer: socket.socket, max_bytes: int) -> bytes:
    return peer.recv(max_bytes)


def send(peer: socket.socket, data: bytes) -> None:
    peer.sendall(data)

"""Ends the calls that wait at a host which the rest of the fleet has found silent.

A host that is frozen or cut off closes no connection, and a ping takes seconds to time out, since
it may queue behind data. The other hosts know within a second. So while any call is slow, a thread
asks one of them. A slow link or a busy client can therefore never make a host seem lost.

All of a process's connections to one fleet share that thread. Hundreds of them would otherwise
add their questions to the overload that made their calls slow.
"""

import os
import random
import threading
import time
import weakref
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import grpc

from .fleet_folder import CHANNEL_OPTIONS, Keys, spare_in_forks
from .v1 import coppice_pb2 as api

_SLOW_AFTER_S = 0.3
_ASK_EVERY_S = 0.2
_ANSWERS_WITHIN_S = 0.3
_THREAD_LINGERS_S = 2.0


class Abandoned(grpc.RpcError):
    """The end of such a call. It looks like that of a connection that has broken."""

    def code(self) -> grpc.StatusCode:
        return grpc.StatusCode.UNAVAILABLE

    def details(self) -> str:
        return "the other hosts have found it silent"

    def trailing_metadata(self) -> tuple[()]:
        return ()


@dataclass(eq=False)
class _Call:
    address: str
    abandon: Callable[[], None]
    began: float


class HostWatch:
    """Get one from `join`. Thread-safe."""

    def __init__(self, credentials: grpc.ChannelCredentials) -> None:
        self._credentials = credentials
        self._lock = threading.Lock()
        self._users: weakref.WeakSet[object] = weakref.WeakSet()
        self._calls: set[_Call] = set()
        self._endpoints: Sequence[str] = ()
        self._thread: threading.Thread | None = None
        self._closed = threading.Event()
        # Only the thread uses these, while there is one.
        self._witness: str | None = None
        self._channels: dict[str, grpc.Channel] = {}

    @contextmanager
    def calling(
        self, address: str, endpoints: Sequence[str], abandon: Callable[[], None]
    ) -> Iterator[None]:
        """Another thread calls `abandon` if one of the other `endpoints` finds that host silent."""
        call = _Call(address, abandon, time.monotonic())
        with self._lock:
            self._calls.add(call)
            self._endpoints = endpoints
            if not self._thread and any(each != address for each in endpoints):
                self._thread = threading.Thread(target=self._run, name="coppice-watch", daemon=True)
                self._thread.start()
        try:
            yield
        finally:
            with self._lock:
                self._calls.discard(call)

    def leave(self, user: object) -> None:
        """The last user to leave closes it."""
        with _joining, self._lock:
            self._users.discard(user)
            if self._users:
                return
            self._closed.set()
            if not self._thread:
                self._close_channels()

    def _close_channels(self) -> None:
        while self._channels:
            self._channels.popitem()[1].close()

    def _run(self) -> None:
        last_needed = time.monotonic()
        while True:
            self._closed.wait(_ASK_EVERY_S)
            now = time.monotonic()
            with self._lock:
                last_needed = now if self._calls else last_needed
                if self._closed.is_set():
                    self._close_channels()
                if self._closed.is_set() or now > last_needed + _THREAD_LINGERS_S:
                    self._thread = None
                    return
                slow = [call for call in self._calls if now > call.began + _SLOW_AFTER_S]
            silent = self._ask_about({call.address for call in slow}) if slow else set()
            for call in slow:
                if call.address in silent:
                    call.abandon()

    def _ask_about(self, addresses: set[str]) -> set[str]:
        """The addresses of the silent hosts. Empty if the witness does not say."""
        # A host cannot tell of its own silence.
        witnesses = [each for each in self._endpoints if addresses != {each}]
        if not witnesses:
            return set()
        witnesses = [each for each in witnesses if each not in addresses] or witnesses
        if self._witness is None or self._witness not in witnesses or self._witness in addresses:
            self._witness = random.choice(witnesses)
        if self._witness not in self._channels:
            channel = grpc.secure_channel(self._witness, self._credentials, CHANNEL_OPTIONS)
            spare_in_forks(channel)
            self._channels[self._witness] = channel
        ask = self._channels[self._witness].unary_unary(
            f"/{api.DESCRIPTOR.services_by_name['Coppice'].full_name}/Hosts",
            api.HostsRequest.SerializeToString,
            api.HostsReply.FromString,
        )
        try:
            reply = ask(api.HostsRequest(silent_only=True), timeout=_ANSWERS_WITHIN_S)
        except grpc.RpcError:
            self._witness = random.choice([e for e in witnesses if e != self._witness] or witnesses)
            return set()
        return {host.address for host in reply.hosts if not host.serving}


_joining = threading.Lock()
_watches: weakref.WeakValueDictionary[tuple[Path, Keys], HostWatch] = weakref.WeakValueDictionary()


def join(user: object, folder: Path, keys: Keys) -> HostWatch:
    """This process's watch of the fleet in `folder`. It lasts until all of its users have left."""
    with _joining:
        watch = _watches.get((folder, keys))
        if watch is None or watch._closed.is_set():
            watch = _watches[folder, keys] = HostWatch(keys.to_credentials())
        watch._users.add(user)
        return watch


def _forget_watches() -> None:
    """A forked child has none of its parent's threads, and one of those may have held a lock."""
    global _joining
    _joining = threading.Lock()
    _watches.clear()


os.register_at_fork(after_in_child=_forget_watches)

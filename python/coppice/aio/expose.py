"""A TCP port of a machine that leads to one address outside it."""

from __future__ import annotations

import errno
import logging
import socket
import struct
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any
from weakref import WeakSet

from .. import deadlines, errors
from ..receipts import errors_ignored
from ..server_watch import ServerWatch
from ..v1 import coppice_pb2 as api
from . import runtime
from .process import Process
from .relay import Relay, reset_at_close

_CONNECT_TIMEOUT_S = 30.0
_MOST_CARRIED = 256
# The listener has at most half as many that nobody has joined, but a guest is not trusted.
_MOST_WAITING = 256
_ASK_AGAIN_S = 0.2
_CATCH_UP_POLL_S = 0.005
# Times the number of this process's ports. A renewal costs it about 1 ms of CPU time.
_RENEW_EVERY_US = 25_000
_WORD = struct.Struct("!H")
_ANSWER = b"ok"  # To each connection that the listener tells of, when that is over.

_log = logging.getLogger("coppice")
_listeners: WeakSet[Process] = WeakSet()  # Those that this process is renewing.


@dataclass(eq=False)
class _Call:
    """A guest's connection, from when the listener tells of it until it is over."""

    meeting_port: int
    relay: Relay | None = None


class Exposure:
    """While it is entered, this process carries each connection to the machine's `port` outside.

    An outage stops the guest's clock, so no caller times out in it. If the fleet closes the port
    early, or the server may have given up on a call during an outage, leaving the block raises an
    error. The guest's calls may then have failed through no fault of its own.
    """

    port: int

    def __init__(self, start: Callable[[api.StartRequest], Any], port: int, to: tuple[str, int]):
        self.port = port
        self._start = start
        self._to = to
        self._is_open = False
        self._failure: errors.Error | None = None
        self._refusal: OSError | None = None  # Why the latest connection to `to` was not made.
        self._servers = ServerWatch()
        self._lock = runtime.Lock()  # For the next four.
        self._calls: set[_Call] = set()
        self._waiting: deque[_Call] = deque()  # Those of them that no job carries yet.
        self._answers_owed = 0
        self._is_answering = False

    async def __aenter__(self) -> Exposure:
        try:
            await runtime.off_loop(lambda: socket.getaddrinfo(*self._to))
        except (OSError, UnicodeError) as error:
            raise errors.InvalidRequest(f"cannot find the host {self._to[0]!r}: {error}") from None
        request = api.StartRequest(task=api.Task(expose_port=self.port), attached=True)
        self._listener: Process = await self._start(request)
        self._servers, self._is_renewing = ServerWatch(), True
        runtime.Job(self._keep_renewing, self._listener)
        try:
            first_words = await self._await_listening()
        except BaseException:
            await self._stop_listener()
            raise
        self._is_open, self._failure, self._is_answering = True, None, False
        self._bytes_heard = 0
        self._accepting = runtime.Job(self._accept, first_words)
        return self

    async def __aexit__(self, raised: object, *_: object) -> None:
        await self._close()
        if not raised:
            self.check()

    def check(self) -> None:
        """Raises that error now, if there is one. Under asyncio, it does not ask the fleet."""
        if self._is_open:
            runtime.call_if_blocking(self._catch_up)
        if self._failure:
            raise self._failure
        if self._servers.any_gave_up:
            raise errors.Unavailable(
                f"a guest's call to the exposed port {self.port} may have been left unanswered: "
                "the server ended it while the fleet was out of reach or this process was suspended"
            )

    async def _close(self) -> None:
        self._servers.close()
        self._is_open = False
        await self._stop_listener()
        await self._accepting.join()  # It learns whether the listener had ended before that.
        async with self._lock:
            calls, self._calls, self._answers_owed = self._calls, set(), 0
            self._waiting.clear()
        for relay in filter(None, (call.relay for call in calls)):
            await relay.stop()
            await relay.job.join()

    async def _keep_renewing(self, listener: Process) -> None:
        """While a call is open, the cluster runs only on the time that these renewals lend it."""
        _listeners.add(listener)
        with deadlines.replaced(None):
            while self._is_renewing and listener is self._listener:
                with errors_ignored():  # `_accept` tells of a failure that lasts.
                    await listener._renew_port(_RENEW_EVERY_US * len(_listeners))
                    self._servers.note_renewal()
                    continue
                await runtime.sleep(_ASK_AGAIN_S)
        _listeners.discard(listener)

    async def _catch_up(self) -> None:
        """Waits until all that the listener has said by now has been heard, or its end."""
        if self._accepting.done() or self._failure:
            return
        try:
            said = await self._listener._count_output()
        except errors.Error as error:
            return self._note(error)
        while not self._accepting.done() and (said is None or self._bytes_heard < said):
            await runtime.sleep(_CATCH_UP_POLL_S)

    def _note(self, error: errors.Error) -> None:
        is_asked_for = isinstance(error, errors.ClusterNotFound | errors.Paused)
        if not is_asked_for and not errors.is_guests_doing(error):
            self._failure = self._failure or error

    async def _await_listening(self) -> bytes:
        complaint = b""
        async for output in self._listener:
            if output.stdout:
                return output.stdout[1:]
            complaint = (complaint + output.stderr)[-1000:]
        reason = complaint.decode(errors="replace").strip() or "its listener was killed"
        raise errors.TaskFailed(f"the machine cannot listen on port {self.port}: {reason}")

    async def _stop_listener(self) -> None:
        self._is_renewing = False
        try:
            await self._listener.kill()
        except errors.Error as error:  # The host ends it once this client no longer asks about it.
            self._note(error)

    async def _accept(self, unread: bytes) -> None:
        """Follows the listener to its end."""
        reason = "another `expose` has taken it, or its listener was killed"
        jobs: list[runtime.Job] = []
        try:
            while self._is_open or not self._failure:
                whole = len(unread) - len(unread) % _WORD.size
                ports = [port for (port,) in _WORD.iter_unpack(unread[:whole])]
                if len(self._waiting) + len(ports) > _MOST_WAITING:
                    reason = f"the guest has told of over {_MOST_WAITING} connections at once"
                    break
                jobs = [job for job in jobs if not job.done()]
                jobs += await self._start_jobs(ports)
                self._bytes_heard = self._listener._stdout_offset
                if not (output := await self._listener.read()):
                    break
                unread = unread[whole:] + output.stdout
        except errors.Error as error:
            reason = str(error)
            self._note(error)
        if self._is_open:
            _log.warning("port %d is no longer exposed: %s", self.port, reason)
            await self._stop_listener()

    async def _start_jobs(self, ports: list[int]) -> list[runtime.Job]:
        jobs = []
        async with self._lock:
            for call in map(_Call, ports):
                self._calls.add(call)
                if len(self._calls) > _MOST_CARRIED or not self._is_open:
                    self._waiting.append(call)
                else:
                    jobs.append(runtime.Job(self._carry_in_turn, call))
        return jobs

    async def _carry_in_turn(self, call: _Call | None) -> None:
        """Carries this one, and then those that are waiting."""
        while call:
            await self._carry(call)
            async with self._lock:
                if not self._is_open or call not in self._calls:
                    return
                self._calls.remove(call)
                self._answers_owed += 1
                call = self._waiting.popleft() if self._waiting else None
        await self._answer()

    async def _answer(self) -> None:
        """One job at a time sends all that is owed, since each write is a round trip."""
        is_own_turn = False
        while True:
            async with self._lock:
                if self._is_answering and not is_own_turn:
                    return
                owed, self._answers_owed = self._answers_owed, 0
                is_own_turn = self._is_answering = owed > 0
            if not owed:
                return
            try:
                await self._listener.write(_ANSWER * owed)
            except errors.Error as error:
                self._note(error)
                await self._stop_listener()  # Or else the cluster would keep wall pace for ever.
                return

    async def _carry(self, call: _Call) -> None:
        async def join() -> Any:
            task = api.Task(connect_port=call.meeting_port)
            while True:
                try:
                    return await self._start(api.StartRequest(task=task))
                except errors.Paused:
                    if not self._is_open:
                        raise
                    await runtime.sleep(_ASK_AGAIN_S)

        if (
            not call.meeting_port
        ):  # A guest has forged it. The host's refusal would void its episode.
            return
        if not (server := await self._connect()):
            with errors_ignored():
                if self._is_open:
                    await (await join()).kill()
            return
        with server:
            reset_at_close(server, True)
            server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if self._is_open:
                self._servers.add(server)
                call.relay = Relay(
                    server,
                    join,
                    self._note,
                    partial(self._servers.note_sending, server),
                    partial(self._servers.note_received, server),
                )
                await call.relay.job.join()
                self._servers.remove(server)

    async def _connect(self) -> socket.socket | None:
        """Waits while this process has no descriptor to spare."""
        while self._is_open:
            try:
                server = await runtime.connect(self._to, _CONNECT_TIMEOUT_S)
            except OSError as error:
                if error.errno in (errno.EMFILE, errno.ENFILE):
                    await runtime.sleep(_ASK_AGAIN_S)
                    continue
                _log.warning("cannot connect to %s:%d for port %d: %s", *self._to, self.port, error)
                self._refusal = error
                break
            self._refusal = None
            return server
        return None

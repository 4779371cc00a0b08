"""A TCP port of a machine that leads to one address outside it."""

from __future__ import annotations

import logging
import socket
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from .. import errors
from ..v1 import coppice_pb2 as api
from . import runtime
from .process import Process
from .relay import Relay, reset_at_close

_CONNECT_TIMEOUT_S = 30.0
# The listener accepts half as many at once, but a guest is not trusted.
_MAX_CONNECTIONS = 256
_ASK_AGAIN_S = 0.2
_PORT_BYTES = 2
_ANSWER = b"ok"  # To each port that the listener names, once that connection is over.

_log = logging.getLogger("coppice")


class Exposure:
    """While it is entered, this process carries each connection to the machine's `port` outside.

    If a failure of the fleet ends that early, leaving the block raises it. The guest's calls have
    then failed through no fault of its own.
    """

    port: int

    def __init__(self, start: Callable[[api.StartRequest], Any], port: int, to: tuple[str, int]):
        self.port = port
        self._start = start
        self._to = to
        self._is_open = False
        self._failure: errors.Error | None = None
        self._relays: dict[socket.socket, Relay] = {}

    async def __aenter__(self) -> Exposure:
        try:
            await runtime.off_loop(lambda: socket.getaddrinfo(*self._to))
        except (OSError, UnicodeError) as error:
            raise errors.InvalidRequest(f"cannot find the host {self._to[0]!r}: {error}") from None
        request = api.StartRequest(task=api.Task(expose_port=self.port), attached=True)
        self._listener: Process = await self._start(request)
        try:
            first_ports = await self._await_listening()
        except BaseException:
            await self._stop_listener()
            raise
        self._is_open, self._failure = True, None
        self._accepting = runtime.Job(self._accept, first_ports)
        return self

    async def __aexit__(self, raised: object, *_: object) -> None:
        self._is_open = False
        await self._stop_listener()
        await self._accepting.join()
        for relay in list(self._relays.values()):
            await relay.stop()
            await relay.job.join()
        if not raised:
            self.check()

    def check(self) -> None:
        """Raises that failure now, if there has been one."""
        if self._failure:
            raise self._failure

    def _note(self, error: errors.Error) -> None:
        is_expected = errors.is_guests_doing(error) or isinstance(error, errors.NotFound)
        if self._is_open and not is_expected:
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
        with suppress(errors.Error):  # The host ends it once this client no longer asks about it.
            await self._listener.kill()

    async def _accept(self, ports: bytes) -> None:
        jobs: list[runtime.Job] = []
        reason = "another `expose` has taken it, or its listener was killed"
        try:
            while self._is_open:
                if len(ports) < _PORT_BYTES:
                    if not (output := await self._listener.read()):
                        break
                    ports += output.stdout
                    continue
                port, ports = int.from_bytes(ports[:_PORT_BYTES], "big"), ports[_PORT_BYTES:]
                jobs = [job for job in jobs if not job.done()]
                if len(jobs) == _MAX_CONNECTIONS:
                    reason = f"the guest has opened over {_MAX_CONNECTIONS} connections"
                    break
                jobs.append(runtime.Job(self._carry, self._listener, port))
        except errors.Error as error:
            reason = str(error)
            self._note(error)
        if self._is_open:
            _log.warning("port %d is no longer exposed: %s", self.port, reason)
            await self._stop_listener()

    async def _carry(self, listener: Process, port: int) -> None:
        async def connect() -> Any:
            while True:
                try:
                    return await self._start(api.StartRequest(task=api.Task(connect_port=port)))
                except errors.Paused:
                    if not self._is_open:
                        raise
                    await runtime.sleep(_ASK_AGAIN_S)

        try:
            server = await runtime.connect(self._to, _CONNECT_TIMEOUT_S)
        except OSError as error:
            _log.warning("cannot connect to %s:%d for port %d: %s", *self._to, self.port, error)
            with suppress(errors.Error):
                if self._is_open:
                    await (await connect()).kill()
        else:
            with server:
                reset_at_close(server, True)
                server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                if self._is_open:
                    self._relays[server] = Relay(server, connect)
                    await self._relays[server].job.join()
                    if failure := self._relays.pop(server).failure:
                        self._note(failure)
        try:
            if self._is_open:
                await listener.write(_ANSWER)
        except errors.Error as error:
            self._note(error)
            await self._stop_listener()  # Or else the cluster would keep wall pace for ever.

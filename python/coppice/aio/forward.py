"""A local TCP port that leads into a machine."""

from __future__ import annotations

import logging
import socket
import struct
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from .. import errors
from ..file_chunks import CHUNK_BYTES
from . import runtime
from .process import Process


class Relay:
    """Carries one connection, in both directions, until both have ended or either fails."""

    def __init__(self, peer: socket.socket, connect: Callable[[], Any]) -> None:
        self._peer = peer
        self._guest: Process | None = None
        self._stopped = False
        self.job = runtime.Job(self._run, connect)

    async def stop(self, how: int = socket.SHUT_RDWR) -> None:
        if not self._stopped:
            self._stopped = True
            with suppress(OSError):
                self._peer.shutdown(how)
        if self._guest:
            with suppress(errors.Error):
                await self._guest.kill()

    async def _run(self, connect: Callable[[], Any]) -> None:
        inward = None
        try:
            guest = self._guest = await connect()
            if self._stopped:
                return
            inward = runtime.Job(self._carry_inward, guest)
            async for output in guest:
                await runtime.send(self._peer, output.stdout)
                if guest.stdout_closed:
                    self._peer.shutdown(socket.SHUT_WR)
        except (errors.Error, OSError) as error:
            if not self._stopped:
                logging.getLogger("coppice").warning("a forwarded connection failed: %s", error)
                await self._reset()
        finally:
            await self.stop()
            if inward:
                await inward.join()
            self._peer.close()

    async def _carry_inward(self, guest: Process) -> None:
        try:
            while data := await runtime.receive(self._peer, CHUNK_BYTES):
                await guest.write(data)
            if not self._stopped:
                await guest.close_stdin()
        except (errors.Error, OSError):
            if not self._stopped:
                await self._reset()

    async def _reset(self) -> None:
        """An orderly close would tell the client that half an answer is all of it."""
        self._peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        await self.stop(socket.SHUT_RD)


class Forward:
    """While it is entered, each connection to 127.0.0.1:`port` is carried into the machine."""

    def __init__(self, connect: Callable[[], Any], local_port: int) -> None:
        self._port = local_port
        self._connect = connect
        self._relays: list[Relay] = []

    @property
    def port(self) -> int:
        """The local port that it listens on."""
        if not self._port:
            raise errors.InvalidRequest("a forward has no port yet. Use it in a `with` block.")
        return self._port

    async def __aenter__(self) -> Forward:
        try:
            self._listener = socket.create_server(("127.0.0.1", self._port))
        except OSError as error:
            raise errors.InvalidRequest(
                f"cannot listen on port {self._port}: {error.strerror}. "
                "Choose another, or 0 for any that is free."
            ) from None
        self._port = self._listener.getsockname()[1]
        self._accepting = runtime.Job(self._accept)
        return self

    async def __aexit__(self, *_: object) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)  # Makes accept fail.
        await self._accepting.join()
        self._listener.close()
        for relay in self._relays:
            await relay.stop()
            await relay.job.join()

    async def _accept(self) -> None:
        with suppress(OSError):
            while True:
                peer = await runtime.accept(self._listener)
                peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self._relays = [relay for relay in self._relays if not relay.job.done()]
                self._relays.append(Relay(peer, self._connect))

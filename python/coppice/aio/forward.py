"""A local TCP port that leads into a machine."""

from __future__ import annotations

import ctypes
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

_ACCEPT_AGAIN_S = 0.05


def _reset_at_close(connection: socket.socket, reset: bool) -> None:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", reset, 0))


def _reset_now(connection: socket.socket) -> None:
    """It also wakes whoever waits to send. `socket` has no way to name the address AF_UNSPEC."""
    nowhere = bytes(16)
    ctypes.CDLL(None).connect(connection.fileno(), nowhere, len(nowhere))


class Relay:
    """Carries one connection, in both directions, until both have ended or either fails."""

    def __init__(self, peer: socket.socket, connect: Callable[[], Any]) -> None:
        self._peer = peer
        self._guest: Process | None = None
        self._stopped = False
        self._answered = False  # All that the guest will send has been passed on.
        self._sending = runtime.Lock()
        self._send_met_reset = False
        self.job = runtime.Job(self._run, connect)

    async def stop(self, failed: bool = False) -> None:
        """An orderly close would tell the client that half an answer is all of it."""
        if not self._stopped:
            self._stopped = True
            with suppress(OSError):
                if self._answered and not failed:
                    _reset_at_close(self._peer, False)
                else:
                    _reset_now(self._peer)
                self._peer.shutdown(socket.SHUT_RD if failed else socket.SHUT_RDWR)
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
                await self._send(output.stdout)
                if guest.stdout_closed:
                    self._answered = True
                    self._peer.shutdown(socket.SHUT_WR)
            await guest.wait()
            self._answered = True
        except (errors.Error, OSError) as error:
            if not self._stopped:
                logging.getLogger("coppice").warning("a forwarded connection failed: %s", error)
                await self.stop(failed=True)
        finally:
            await self.stop()
            if inward:
                await inward.join()
            self._peer.close()

    async def _send(self, data: bytes) -> None:
        async with self._sending:
            try:
                await runtime.send(self._peer, data)
            except ConnectionResetError:
                self._send_met_reset = True
                raise

    async def _check_not_reset(self) -> None:
        """The kernel tells of a reset only once. If a send was told, a receive finds an end."""
        try:
            self._peer.getpeername()
        except OSError:  # The connection is over, so no send is left waiting.
            async with self._sending:
                if self._send_met_reset:
                    raise ConnectionResetError from None

    async def _carry_inward(self, guest: Process) -> None:
        try:
            while data := await runtime.receive(self._peer, CHUNK_BYTES):
                await guest.write(data)
            await self._check_not_reset()
            if not self._stopped:
                await guest.close_stdin()
        except (errors.Error, OSError):
            if not self._stopped:
                await self.stop(failed=True)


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
        _reset_at_close(self._listener, True)  # Connections inherit it, for when this process dies.
        self._port = self._listener.getsockname()[1]
        self._is_open = True
        self._accepting = runtime.Job(self._accept)
        return self

    async def __aexit__(self, *_: object) -> None:
        self._is_open = False
        self._listener.shutdown(socket.SHUT_RDWR)  # Makes accept fail.
        await self._accepting.join()
        self._listener.close()
        for relay in self._relays:
            await relay.stop()
            await relay.job.join()

    async def _accept(self) -> None:
        while self._is_open:
            try:
                peer = await runtime.accept(self._listener)
            except OSError:  # As when this process is short of descriptors for a moment.
                if self._is_open:
                    await runtime.sleep(_ACCEPT_AGAIN_S)
            else:
                with suppress(OSError):
                    peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self._relays = [relay for relay in self._relays if not relay.job.done()]
                self._relays.append(Relay(peer, self._connect))

"""Carries a local TCP connection to a connection in a machine."""

from __future__ import annotations

import ctypes
import errno
import logging
import socket
import struct
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from .. import errors
from ..file_chunks import CHUNK_BYTES
from ..receipts import errors_ignored
from . import runtime
from .process import Process

_PEER_HAS_LEFT = (errno.ECONNRESET, errno.ENOTCONN, errno.EPIPE)


def reset_at_close(connection: socket.socket, reset: bool) -> None:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", reset, 0))


def _reset_now(connection: socket.socket) -> None:
    """It also wakes whoever waits to send. `socket` has no way to name the address AF_UNSPEC."""
    nowhere = bytes(16)
    ctypes.CDLL(None).connect(connection.fileno(), nowhere, len(nowhere))


def _is_hang_up(error: Exception) -> bool:
    """Whether one end has left, as it may once it has all that it wants. The other end is told."""
    if isinstance(error, errors.TaskFailed):
        return error.errno == errno.ECONNRESET
    return isinstance(error, OSError) and error.errno in _PEER_HAS_LEFT


class Relay:
    """Carries one connection, in both directions, until both have ended or either fails.

    `note_failure` hears of the fleet's or the guest's error before either end is reset.
    `note_sending` and `note_received` hear the size of each piece to and from the peer, and 0 for
    the orderly end of that direction. `before_sending` may hold back each piece from the peer.
    """

    def __init__(
        self,
        peer: socket.socket,
        connect: Callable[[], Any],
        note_failure: Callable[[errors.Error], None] = lambda error: None,
        note_sending: Callable[[int], None] = lambda size: None,
        note_received: Callable[[int], None] = lambda size: None,
        before_sending: Callable[[bytes], Any] | None = None,
    ) -> None:
        self._peer = peer
        self._guest: Process | None = None
        self._stopped = False
        self._answered = False  # All that the guest will send has been passed on.
        self._sending = runtime.Lock()
        self._send_met_reset = False
        self._note_failure = note_failure
        self._note_sending = note_sending
        self._note_received = note_received
        self._before_sending = before_sending
        self.job = runtime.Job(self._run, connect)

    async def stop(self, failed: bool = False) -> None:
        """An orderly close would tell the client that half an answer is all of it."""
        if not self._stopped:
            self._stopped = True
            with suppress(OSError):
                if self._answered and not failed:
                    reset_at_close(self._peer, False)
                else:
                    _reset_now(self._peer)
                self._peer.shutdown(socket.SHUT_RD if failed else socket.SHUT_RDWR)
        if self._guest:
            with errors_ignored():
                await self._guest.kill()

    async def _fail(self, error: Exception) -> None:
        if isinstance(error, errors.Error):
            self._note_failure(error)
        await self.stop(failed=True)

    async def _run(self, connect: Callable[[], Any]) -> None:
        inward = None
        try:
            guest = self._guest = await connect()
            if self._stopped:
                return
            inward = runtime.Job(self._carry_inward, guest)
            async for output in guest:
                if output.stdout:
                    self._note_sending(len(output.stdout))
                    await self._send(output.stdout)
                if guest.stdout_closed:
                    self._note_sending(0)
                    self._answered = True
                    self._peer.shutdown(socket.SHUT_WR)
            await guest.wait()
            self._answered = True
        except (errors.Error, OSError) as error:
            if not self._stopped:
                level = logging.DEBUG if _is_hang_up(error) else logging.WARNING
                logging.getLogger("coppice").log(level, "a forwarded connection failed: %s", error)
                await self._fail(error)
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
                self._note_received(len(data))
                if self._before_sending:
                    await self._before_sending(data)
                await guest.write(data)
            await self._check_not_reset()
            self._note_received(0)
            if not self._stopped:
                await guest.close_stdin()
        except (errors.Error, OSError) as error:
            if not self._stopped:
                await self._fail(error)

"""Carries a local TCP connection to a connection in a machine."""

from __future__ import annotations

import ctypes
import logging
import re
import select
import socket
import struct
import threading
from collections import deque
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress
from typing import Any

from .. import errors
from ..file_chunks import CHUNK_BYTES
from ..receipts import errors_ignored
from . import runtime
from .process import Process

_WINDOW_BYTES = 512 << 10  # See SendReply.stdin_is_full.
# TLS records this short answer a server's goodbye, and are no request.
_GOODBYE = re.compile(rb"[\x15\x17]\x03.{5,126}", re.DOTALL)


def reset_at_close(connection: socket.socket, reset: bool) -> None:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", reset, 0))


def _reset_now(connection: socket.socket) -> None:
    """It also wakes whoever waits to send. `socket` has no way to name the address AF_UNSPEC."""
    nowhere = bytes(16)
    ctypes.CDLL(None).connect(connection.fileno(), nowhere, len(nowhere))


def _has_hung_up(connection: socket.socket) -> bool:
    poll = select.poll()
    poll.register(connection, getattr(select, "POLLRDHUP", select.POLLHUP))  # Linux has it.
    return bool(poll.poll(0))


class Relay:
    """Carries one connection, in both directions, until both have ended or either fails.

    `note_failure` hears of the fleet's or the guest's error before either end is reset, and
    `note_outward` of each piece that the guest has sent. `timing` surrounds each write to the
    guest, once that has room for it, so that only the fleet can hold it up. `note_end` hears
    that the peer has ended its side, and `note_hang_up` that it has left a request unheard.
    """

    def __init__(
        self,
        peer: socket.socket,
        connect: Callable[[], Any],
        note_failure: Callable[[errors.Error], None] = lambda error: None,
        note_outward: Callable[[int], None] = lambda size: None,
        timing: Callable[[], AbstractContextManager[None]] | None = None,
        note_end: Callable[[bool], None] = lambda was_awaited: None,
        note_hang_up: Callable[[], None] = lambda: None,
    ) -> None:
        self._peer = peer
        self._guest: Process | None = None
        self._stopped = False
        self._answered = False  # All that the guest will send has been passed on.
        self._sending = runtime.Lock()
        self._receiving = threading.Lock()  # `read_ahead` neither waits for it nor with it.
        self._ahead: deque[bytes | OSError] = deque()
        self._send_met_reset = False
        self._note_failure = note_failure
        self._note_outward = note_outward
        self._timing = timing
        self._note_end = note_end
        self._note_hang_up = note_hang_up
        self._awaits_fleet = False
        self._guest_spoke_last = False
        self.job = runtime.Job(self._run, connect)

    @property
    def awaits_peer(self) -> bool:
        """Whether the guest has ended its side, and the peer has neither answered nor closed."""
        return self._answered and self._guest_spoke_last and not self._stopped

    @property
    def holds_answer(self) -> bool:
        """Whether the guest has ended its side, and the fleet has yet to take bytes for it."""
        return self._answered and self._awaits_fleet

    @property
    def pieces_ahead(self) -> int:
        return len(self._ahead)

    def read_ahead(self) -> None:
        """Takes a piece from the peer before the guest is ready for it, if there is one."""
        if not self._receiving.acquire(blocking=False):
            return
        try:
            if piece := self._peer.recv(_WINDOW_BYTES, socket.MSG_DONTWAIT):
                self._ahead.append(piece)
        except BlockingIOError:
            pass
        except OSError as error:
            self._ahead.append(error)
        finally:
            self._receiving.release()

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
        elif self._guest_spoke_last:
            self._note_hang_up()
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
                    self._guest_spoke_last = True
                    self._note_outward(len(output.stdout))
                    if _has_hung_up(self._peer) and not _GOODBYE.fullmatch(output.stdout):
                        self._note_hang_up()
                await self._send(output.stdout)
                if guest.stdout_closed:
                    self._answered = True
                    self._peer.shutdown(socket.SHUT_WR)
            await guest.wait()
            self._answered = True
        except (errors.Error, OSError) as error:
            if not self._stopped:
                logging.getLogger("coppice").warning("a forwarded connection failed: %s", error)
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

    async def _write(self, guest: Process, data: bytes) -> None:
        if not self._timing:
            return await guest.write(data)
        await guest._await_room()
        self._awaits_fleet = True
        with self._timing():
            await guest.write(data)
        self._awaits_fleet = False

    async def _receive(self) -> bytes:
        with self._receiving:
            if not self._ahead:
                most_bytes = _WINDOW_BYTES if self._timing else CHUNK_BYTES
                return await runtime.receive(self._peer, most_bytes)
            if isinstance(piece := self._ahead.popleft(), OSError):
                raise piece
            return piece

    async def _carry_inward(self, guest: Process) -> None:
        try:
            while data := await self._receive():
                self._guest_spoke_last = False
                await self._write(guest, data)
            await self._check_not_reset()
            self._note_end(self.awaits_peer)
            self._guest_spoke_last = False
            if not self._stopped:
                await guest.close_stdin()
        except (errors.Error, OSError) as error:
            if not self._stopped:
                await self._fail(error)

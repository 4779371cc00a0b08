"""Carries connections to the ports of sandboxes, by the addresses that `get_host` gives.

Such an address is PORT-SANDBOX.TOKEN.DOMAIN. It is read from a connection's first Host header, and
all that follows is passed on as it is, so WebSockets work too.
"""

import asyncio
import hmac
import re
import socket
from contextlib import suppress
from http import HTTPStatus

from ... import arguments, errors
from ...aio import Process, runtime
from ...aio.relay import Relay
from ...v1 import coppice_pb2 as api
from . import wire
from .sandboxes import Keys, Sandboxes

_HOST = re.compile(rb"\r\nhost:[ \t]*([0-9]{1,5})-([a-z0-9]+)\.([0-9a-f]+)\.", re.IGNORECASE)
_MOST_HEAD_BYTES = 64 << 10
_MOST_HEAD_S = 60
_ACCEPT_AGAIN_S = 0.1


class Ports:
    def __init__(
        self, sandboxes: Sandboxes, keys: Keys, listener: socket.socket, domain: str
    ) -> None:
        self._sandboxes = sandboxes
        self._keys = keys
        self._listener = listener
        self._domain = domain
        self._tasks: set[asyncio.Task[None]] = set()

    def domain_of(self, id: str) -> str:
        return f"{self._keys.token('ports', id)}.{self._domain}:{self._listener.getsockname()[1]}"

    async def serve(self) -> None:
        """Until it is cancelled."""
        while True:
            try:
                peer = await runtime.accept(self._listener)
            except OSError:  # As when this process is short of descriptors for a moment.
                await asyncio.sleep(_ACCEPT_AGAIN_S)
                continue
            self._tasks.add(task := asyncio.create_task(self._carry(peer)))
            task.add_done_callback(self._tasks.discard)

    async def _carry(self, peer: socket.socket) -> None:
        with peer, suppress(OSError, asyncio.TimeoutError):
            peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            try:
                guest = await self._connect(await asyncio.wait_for(_read_head(peer), _MOST_HEAD_S))
            except wire.Refusal as refusal:
                await _refuse(peer, refusal.status, str(refusal))
            except errors.Error as error:
                await _refuse(peer, HTTPStatus.BAD_GATEWAY, wire.describe(error))
            else:
                await Relay(peer, lambda: asyncio.sleep(0, guest)).job.join()

    async def _connect(self, head: bytes) -> Process:
        found = _HOST.search(head.partition(b"\r\n\r\n")[0])
        port, id, token = (each.decode() for each in found.groups()) if found else ("", "", "")
        if not hmac.compare_digest(token, self._keys.token("ports", id)):
            raise wire.Refusal(HTTPStatus.FORBIDDEN, "use the address that `get_host` gives")
        sandbox = await self._sandboxes.running(id)
        await sandbox.check_downloads()
        machine = sandbox.cluster.machines[0]
        guest = await machine._start(api.StartRequest(task=arguments.connecting(int(port))))
        await guest.write(head)
        return guest


async def _read_head(peer: socket.socket) -> bytes:
    """With any of the body that has come with it."""
    head = b""
    while b"\r\n\r\n" not in head:
        piece = await runtime.receive(peer, _MOST_HEAD_BYTES)
        head += piece
        if not piece or not head[:1].isalpha() or len(head) > 2 * _MOST_HEAD_BYTES:
            raise wire.Refusal(HTTPStatus.BAD_REQUEST, "this port takes plain HTTP, and no HTTPS")
    return head


async def _refuse(peer: socket.socket, status: HTTPStatus, message: str) -> None:
    body = f"coppice: {message}\n".encode()
    head = f"HTTP/1.1 {status.value} {status.phrase}\r\nContent-Length: {len(body)}\r\n"
    await runtime.send(peer, f"{head}Connection: close\r\n\r\n".encode() + body)

"""A local TCP port that leads into a machine."""

from __future__ import annotations

import socket
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from .. import errors
from . import runtime
from .relay import Relay, reset_at_close

_ACCEPT_AGAIN_S = 0.05


class Forward:
    """While it is entered, each connection to 127.0.0.1:`port` is carried into the machine."""

    def __init__(self, connect: Callable[[], Any], local_port: int, **hooks: Any) -> None:
        """The hooks are those of each connection's Relay."""
        self._hooks = hooks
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
        reset_at_close(self._listener, True)  # Connections inherit it, for when this process dies.
        self._port = self._listener.getsockname()[1]
        self._is_open = True
        self._accepting = runtime.Job(self._accept)
        return self

    @runtime.shielded()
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
                self._relays.append(Relay(peer, self._connect, **self._hooks))

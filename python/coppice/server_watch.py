"""Notices a server that ends a connection during an outage of an exposed port."""

import select
import socket
import threading
import time
from dataclasses import dataclass

_SHORTEST_OUTAGE_S = 1.5  # A shorter delay is latency, which any server must allow for.
_HANG_UP = getattr(select, "POLLRDHUP", select.POLLHUP)  # Linux has the first.


@dataclass
class _Connection:
    served_at: float
    # Bytes that piled up in an outage are still unread, and the server's end may be behind them.
    has_backlog: bool = False

    def is_held_up(self) -> bool:
        return self.has_backlog or time.monotonic() - self.served_at >= _SHORTEST_OUTAGE_S


class ServerWatch:
    """The guest's clock stands still in an outage, but the server's does not, so it may give up.

    TCP does not show whether it had finished. src/cli/server_watch.h is the same.
    """

    def __init__(self) -> None:
        self.any_ended_in_outage = False
        self._lock = threading.Lock()
        self._open: dict[socket.socket, _Connection] = {}  # Their servers have not ended them.

    def add(self, server: socket.socket) -> None:
        with self._lock:
            self._open[server] = _Connection(time.monotonic())

    def remove(self, server: socket.socket) -> None:
        """The connection is over."""
        with self._lock:
            if connection := self._open.pop(server, None):
                self.any_ended_in_outage |= connection.is_held_up()

    def note_renewal(self) -> None:
        """The host has answered a renewal of the port. A long gap between two is an outage."""
        with self._lock:
            self._look()
            for connection in self._open.values():
                connection.served_at = time.monotonic()

    def look(self) -> None:
        """Brings `any_ended_in_outage` up to date."""
        with self._lock:
            self._look()

    def close(self) -> None:
        """Looks for the last time, so that the port's own closing does not count."""
        with self._lock:
            self._look()
            self._open.clear()

    def _look(self) -> None:
        poll = select.poll()
        for server in self._open:
            if (descriptor := server.fileno()) >= 0:
                poll.register(descriptor, select.POLLIN | _HANG_UP)
        ready = dict(poll.poll(0))
        for server, connection in list(self._open.items()):
            descriptor = server.fileno()
            events = ready.get(descriptor, 0) if descriptor >= 0 else _HANG_UP
            connection.has_backlog = events != 0 and connection.is_held_up()
            if events & ~select.POLLIN:
                self.any_ended_in_outage |= connection.has_backlog
                del self._open[server]

"""Notices a server that may have given up on a connection during an outage of an exposed port."""

import select
import socket
import threading
import time
from dataclasses import dataclass
from enum import Enum, auto

_SHORTEST_OUTAGE_S = 1.5  # A shorter delay is latency, which any server must allow for.
_HANG_UP = getattr(select, "POLLRDHUP", select.POLLHUP)  # Linux has the first.


class _State(Enum):
    OPEN = auto()
    SUSPECT = auto()  # Its server ended it during an outage, and that end has yet to be read.
    EXCUSED = auto()  # That end was harmless, unless the caller turns out to have more to say.


@dataclass
class _Connection:
    served_at: float
    room_bytes: int  # A server can send this much to a client that does not read, and not wait.
    state: _State = _State.OPEN
    # Bytes that piled up in an outage are still unread, and the server's end may be behind them.
    has_backlog: bool = False
    late_bytes: int = 0
    awaits_answer: bool = True

    def is_held_up(self) -> bool:
        return self.has_backlog or time.monotonic() - self.served_at >= _SHORTEST_OUTAGE_S


class ServerWatch:
    """The guest's clock stands still in an outage, but the server's does not, so it may give up.

    A server can notice an outage only by waiting to send, or by waiting for the caller's bytes. So
    an end during an outage is a failure unless it is orderly, what came meanwhile fits the socket's
    buffer, the caller was answered or had ended its side, and the caller sends nothing more.
    src/cli/server_watch.h is the same.
    """

    def __init__(self) -> None:
        self.any_gave_up = False
        self._lock = threading.Lock()
        # A connection whose server ends it outside an outage is dropped from here.
        self._watched: dict[socket.socket, _Connection] = {}

    def add(self, server: socket.socket) -> None:
        # The kernel counts its own overhead in that size.
        room_bytes = server.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) // 2
        with self._lock:
            self._watched[server] = _Connection(time.monotonic(), room_bytes)

    def note_sending(self, server: socket.socket, size: int) -> None:
        """The caller's next bytes are about to be passed on, or with a size of 0, its end."""
        with self._lock:
            self._look([server])
            if connection := self._watched.get(server):
                connection.awaits_answer = size > 0
                self.any_gave_up |= size > 0 and connection.state is not _State.OPEN

    def note_received(self, server: socket.socket, size: int) -> None:
        """The server's next bytes have been read, or with a size of 0, its orderly end."""
        with self._lock:
            if not size:
                self._look([server])
            connection = self._watched.get(server)
            if connection and size:
                connection.awaits_answer = False
                connection.late_bytes += size
            elif connection and connection.state is _State.SUSPECT:
                may_have_waited = connection.late_bytes >= connection.room_bytes
                self.any_gave_up |= may_have_waited or connection.awaits_answer
                connection.state = _State.EXCUSED

    def remove(self, server: socket.socket) -> None:
        """The connection is over."""
        with self._lock:
            connection = self._watched.pop(server, None)
            if connection and connection.state is not _State.EXCUSED:
                self.any_gave_up |= connection.state is _State.SUSPECT or connection.is_held_up()

    def note_renewal(self) -> None:
        """The host has answered a renewal of the port. A long gap between two is an outage."""
        with self._lock:
            self._look(list(self._watched))
            for connection in self._watched.values():
                connection.served_at = time.monotonic()
                if connection.state is _State.OPEN and not connection.has_backlog:
                    connection.late_bytes = 0

    def close(self) -> None:
        """Looks for the last time, so that the port's own closing does not count."""
        with self._lock:
            self._look(list(self._watched))
            self.any_gave_up |= any(each.state is _State.SUSPECT for each in self._watched.values())
            self._watched.clear()

    def _look(self, servers: list[socket.socket]) -> None:
        """Finds those that have a backlog, and those that their servers have ended."""
        poll = select.poll()
        for server in servers:
            if (descriptor := server.fileno()) >= 0:
                poll.register(descriptor, select.POLLIN | _HANG_UP)
        ready = dict(poll.poll(0))
        for server in servers:
            connection = self._watched.get(server)
            if not connection or connection.state is not _State.OPEN:
                continue
            descriptor = server.fileno()
            events = ready.get(descriptor, 0) if descriptor >= 0 else _HANG_UP
            connection.has_backlog = events != 0 and connection.is_held_up()
            if events & ~select.POLLIN and connection.has_backlog:
                connection.state = _State.SUSPECT
            elif events & ~select.POLLIN:
                del self._watched[server]

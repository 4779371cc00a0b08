"""Decides whether an outage has cost a caller of an exposed port its answer."""

from collections.abc import Callable

# What the guest's listener reports of a caller. api.Task.expose_port describes them.
MISSED_BYTES, WAITED_IN_VAIN = REPORTS = 0, 1
_BACKLOG_BYTES = 256 << 10  # If so much comes late at once, its sender may have been blocked.
_DRAINING_PIECES = 256  # By then, all that a blocked sender's kernel held has come.


class HeldUpCalls:
    """Joins what the guest's callers saw to what reached this client late. Calls go by their ports.

    A guest can forge a report, but not a delay. src/cli/held_up_calls.h has the same rules.
    """

    def __init__(self, is_late: Callable[[], bool]) -> None:
        self.any_failed = False
        self._is_late = is_late
        self._asked_late: dict[int, bool] = {}
        self._began_late: dict[int, bool] = {}  # By the first piece that the caller sent.
        self._waited_in_vain: set[int] = set()
        self._draining_pieces: dict[int, int] = {}
        self._ended_by_choice: set[int] = set()  # Its server ended its side, with no lapse.

    def note_connection(self, port: int) -> None:
        self._waited_in_vain.discard(port)
        self._ended_by_choice.discard(port)
        self._draining_pieces[port] = 0
        self._began_late.pop(port, None)
        self._asked_late[port] = self._is_late()

    def note_request(self, port: int, size: int) -> None:
        self._draining_pieces[port] -= 1
        if size >= _BACKLOG_BYTES and self._is_late():
            self._draining_pieces[port] = _DRAINING_PIECES
        self._began_late.setdefault(port, self._asked_late[port] or self._is_late())
        self._asked_late[port] = self._is_late()
        self._judge(port)  # Its report may have overtaken it.

    def note_report(self, report: int, port: int) -> None:
        if report == MISSED_BYTES and self._is_late():
            self.any_failed = True
        self._waited_in_vain.add(port)
        self._judge(port)

    def note_servers_end(self, port: int, is_unanswered: bool) -> None:
        """`is_unanswered` if the caller has ended its side, and has had nothing since it spoke."""
        if is_unanswered and self._may_have_stopped_sending(port):
            self.any_failed = True
        if not self._is_late():
            self._ended_by_choice.add(port)

    def note_hang_up(self, port: int) -> None:
        """The server has left a caller in mid-request. Its clock ran on, if the guest's did not."""
        if self._is_late() and port not in self._ended_by_choice:
            self.any_failed = True

    def note_never_answered(self, port: int) -> None:
        """At the close, for a caller that has ended its side, and so leaves with no sign."""
        if self._began_late.get(port) or self._may_have_stopped_sending(port):
            self.any_failed = True

    def is_in_doubt(self, port: int) -> bool:
        """Whether a report of this call would now make it a failure."""
        return self._asked_late[port] or self._is_late()

    def _may_have_stopped_sending(self, port: int) -> bool:
        return self._draining_pieces[port] > 0

    def _judge(self, port: int) -> None:
        if self._asked_late.get(port) and port in self._waited_in_vain:
            self.any_failed = True

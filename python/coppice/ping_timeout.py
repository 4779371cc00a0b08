"""How long each kind of call waits for its host to answer a ping.

Calls with different timeouts go by different connections.
"""

from typing import Literal

from .fleet_folder import PING_TIMEOUT_MS

# A keep-alive shows that a transfer's client is still there, so it must not queue behind that.
Traffic = Literal["usual", "transfer", "keep-alive"]
# A request of this size or more is a transfer.
TRANSFER_BYTES = 64 << 10
FIRST_TIMEOUTS_MS: dict[Traffic, int] = {
    "usual": PING_TIMEOUT_MS,
    "transfer": PING_TIMEOUT_MS,
    "keep-alive": 2 * PING_TIMEOUT_MS,
}

_GROWTH = 8
_LONGEST_MS = PING_TIMEOUT_MS * _GROWTH**3


class PingTimeout:
    """Of one call's attempts. A ping queues behind data, so a slow link looks like a frozen host.

    Whenever the timeout may have ended a transfer's attempt it grows, until it outlasts the link's
    queue. Later transfers start from there, and a quick one resets it.
    """

    def __init__(self, shared_ms: dict[Traffic, int], traffic: Traffic) -> None:
        self._shared_ms = shared_ms
        self._traffic = traffic
        self._used_ms = 0
        self._timed_out_at: set[str] = set()

    def next_ms(self) -> int:
        self._used_ms = self._shared_ms[self._traffic]
        return self._used_ms

    def note_unanswered(self, address: str, lasted_s: float, was_connected: bool) -> None:
        if lasted_s * 1000 < self._used_ms:
            return
        if was_connected and address in self._timed_out_at:  # Its reply may be large.
            self._traffic = "transfer"
        self._timed_out_at.add(address)
        if self._traffic == "transfer":
            self._shared_ms["transfer"] = min(self._used_ms * _GROWTH, _LONGEST_MS)

    def note_success(self, lasted_s: float) -> None:
        if self._traffic == "transfer" and lasted_s * 1000 < PING_TIMEOUT_MS / 4:
            self._shared_ms["transfer"] = PING_TIMEOUT_MS

"""The cancellations that a client has yet to deliver."""

import threading
import time
from collections.abc import Iterable

from .v1 import coppice_pb2 as api

# By then a host has killed the work as abandoned, or has been down for so long that it soon will.
_KEPT_S = 600.0


class PendingCancellations:
    """One that cannot be delivered at once goes ahead of the next call about its cluster."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._by_request: dict[str, tuple[set[str], int, float]] = {}

    def add(self, request_id: str, clusters: Iterable[api.Cluster], allowed_us: int) -> None:
        now = time.monotonic()
        with self._lock:
            self._by_request = {
                id: entry for id, entry in self._by_request.items() if now - entry[2] < _KEPT_S
            }
            ids, _, _ = self._by_request.setdefault(request_id, (set(), allowed_us, now))
            ids.update(each.id for each in clusters)

    def about(self, clusters: Iterable[api.Cluster]) -> list[api.CancelRequest]:
        """The requests that deliver those of these clusters."""
        if not self._by_request:
            return []
        wanted = {each.id for each in clusters}
        with self._lock:
            return [
                api.CancelRequest(cancelled_request_id=id, clusters=ids & wanted, allowed_us=us)
                for id, (ids, us, _) in self._by_request.items()
                if ids & wanted
            ]

    def remove(self, delivered: api.CancelRequest) -> None:
        with self._lock:
            if entry := self._by_request.get(delivered.cancelled_request_id):
                entry[0].difference_update(delivered.clusters)
                if not entry[0]:
                    del self._by_request[delivered.cancelled_request_id]

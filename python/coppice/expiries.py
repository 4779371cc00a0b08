"""Keeps a lease's renewal from undoing an `expire` that is made through the same connection."""

import threading
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from .v1 import coppice_pb2 as api

LEASE_LABEL = "lease"


class Expiries:
    """A renewal waits for nothing, and an `expire` only for its own lease's, if under way."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._being_set: Counter[str] = Counter()  # By cluster.
        self._renewals: dict[threading.Event, str] = {}  # Set when it ends, and its lease.

    @contextmanager
    def renewing(self, lease: str) -> Iterator[set[str]]:
        """From a listing to the renewal that goes by it. Gives the clusters to leave out."""
        ended = threading.Event()
        with self._lock:
            self._renewals[ended] = lease
            left_out = set(self._being_set)
        try:
            yield left_out
        finally:
            with self._lock:
                del self._renewals[ended]
            ended.set()

    @contextmanager
    def setting(self, clusters: Sequence[api.Cluster]) -> Iterator[list[threading.Event]]:
        """Gives the renewals to wait for. Those that begin in the block leave these out."""
        cluster_ids = [each.id for each in clusters]
        leases = {each.labels.get(LEASE_LABEL) for each in clusters}
        with self._lock:
            self._being_set += Counter(cluster_ids)
            under_way = [ended for ended, lease in self._renewals.items() if lease in leases]
        try:
            yield under_way
        finally:
            with self._lock:
                self._being_set -= Counter(cluster_ids)

"""Clusters that are pruned once they have been looked at, or if making them fails."""

import logging
import random
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

from .. import deadlines, errors
from ..blocking import Cluster
from ..cancellations import is_cancelled
from ..lease import Lease

_PATIENCE_FOR_ROOM_S = 300


@contextmanager
def pruned_on_failure(lease: Lease, cluster: Cluster) -> Iterator[Cluster]:
    try:
        yield cluster
    except BaseException:
        lease._discard([cluster])
        raise


@contextmanager
def throwaway_copy(lease: Lease, cluster: Cluster) -> Iterator[Cluster]:
    """When a group that fills the fleet is scored, its judges take turns for the room left."""
    deadline = time.monotonic() + _PATIENCE_FOR_ROOM_S
    while True:
        try:
            [copy] = lease.fork(cluster, clock="stepped", labels={"judging": cluster.id})
            break
        except errors.BudgetExceeded as error:
            if time.monotonic() > deadline or is_cancelled():
                raise
            logging.getLogger(__name__).info("a judge is waiting for room: %s", error)
            time.sleep(random.SystemRandom().uniform(0.1, 1))  # Leaves the caller's seed alone.
    try:
        yield copy
    finally:
        # Under a deadline this is tried only briefly. The lease prunes what is left.
        with deadlines.replaced(deadlines.current() and deadlines.for_clean_up()):
            with suppress(errors.DeadlineExceeded):
                lease._discard([copy])


class ThrowawayCopies:
    """Throwaway copies of one cluster. It holds one at a time, so it needs room for only one."""

    def __init__(self, lease: Lease, cluster: Cluster) -> None:
        self._lease = lease
        self._cluster = cluster
        self._held = ExitStack()

    def fresh(self) -> Cluster:
        """Prunes the one that it gave before."""
        self._held.close()
        return self._held.enter_context(throwaway_copy(self._lease, self._cluster))

    def __enter__(self) -> "ThrowawayCopies":
        return self

    def __exit__(self, *_: object) -> None:
        self._held.close()

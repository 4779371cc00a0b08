"""Clusters that are pruned once they have been looked at, or if making them fails."""

import logging
import random
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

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

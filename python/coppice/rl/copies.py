"""Clusters that are pruned once they have been looked at, or if making them fails."""

import logging
import random
import time
import weakref
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any, TypeVar

from .. import deadlines, errors
from ..blocking import Cluster
from ..cancellations import is_cancelled
from ..lease import Lease
from .memo import Memo

Value = TypeVar("Value")

_PATIENCE_FOR_ROOM_S = 300

dispensable: weakref.WeakSet[Memo[Any]] = weakref.WeakSet()
"""These hold clusters that only save time. They are emptied when a copy finds no room."""


@contextmanager
def pruned_on_failure(lease: Lease, cluster: Cluster) -> Iterator[Cluster]:
    try:
        yield cluster
    except BaseException:
        lease._discard([cluster])
        raise


@contextmanager
def _throwaway_copy(lease: Lease, cluster: Cluster, recorded: bool) -> Iterator[Cluster]:
    """When a group that fills the fleet is scored, its judges take turns for the room left."""
    deadline = time.monotonic() + _PATIENCE_FOR_ROOM_S
    while True:
        try:
            labels = {"judging": cluster.id}
            [copy] = lease.fork(cluster, clock="stepped", labels=labels, recorded=recorded)
            break
        except (errors.BudgetExceeded, errors.QuotaExceeded) as error:
            if time.monotonic() > deadline or is_cancelled():
                raise
            for memo in dispensable.copy():
                memo.trim(0)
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

    def __init__(self, lease: Lease, cluster: Cluster, recorded: bool) -> None:
        self._lease = lease
        self._cluster = cluster
        self._recorded = recorded
        self._held = ExitStack()
        self.latest: Cluster | None = None

    def fresh(self) -> Cluster:
        """Prunes the one that it gave before."""
        self._held.close()
        self.latest = None
        copy = _throwaway_copy(self._lease, self._cluster, self._recorded)
        self.latest = self._held.enter_context(copy)
        return self.latest

    def is_latest_lost(self) -> bool:
        try:
            if self.latest is not None:
                self.latest.status()
        except errors.ClusterNotFound:
            return True
        return False

    def __enter__(self) -> "ThrowawayCopies":
        return self

    def __exit__(self, *_: object) -> None:
        self._held.close()


def in_copies(lease: Lease, cluster: Cluster, work: Callable[[ThrowawayCopies], Value]) -> Value:
    """Does work whose only result is its value, in throwaway copies of a cluster.

    They are not recorded, so they end with their host. The work then begins again in recorded ones,
    which get through any number of faults. A user's probe may have hidden the loss, or raised an
    error of its own for it, so only the fleet is believed.
    """
    with ThrowawayCopies(lease, cluster, recorded=False) as copies:
        try:
            value = work(copies)
        except (errors.Unavailable, errors.DeadlineExceeded):
            raise
        except Exception:
            if is_cancelled() or not copies.is_latest_lost():
                raise
        else:
            if not copies.is_latest_lost():
                return value
    with ThrowawayCopies(lease, cluster, recorded=True) as copies:
        return work(copies)


def in_a_copy(lease: Lease, cluster: Cluster, work: Callable[[Cluster], Value]) -> Value:
    """Likewise, in one."""
    return in_copies(lease, cluster, lambda copies: work(copies.fresh()))

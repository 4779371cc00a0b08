"""Clusters that are pruned once they have been looked at, or if making them fails."""

import logging
import math
import random
import time
import weakref
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any, TypeVar

from .. import deadlines, errors
from ..blocking import Cluster, Fleet, Group
from ..cancellations import is_cancelled
from ..lease import Lease
from ..values import Moment
from .memo import Memo

Value = TypeVar("Value")

_PATIENCE_FOR_ROOM_S = 300
_REFUSALS_FOR_ROOM = errors.BudgetExceeded, errors.QuotaExceeded

dispensable: weakref.WeakSet[Memo[Any]] = weakref.WeakSet()
"""These hold clusters that only save time. They are emptied when a copy finds no room."""


@contextmanager
def pruned_on_failure(lease: Lease, cluster: Cluster) -> Iterator[Cluster]:
    try:
        yield cluster
    except BaseException:
        lease._discard([cluster])
        raise


class NoRoom(Exception):
    """A branch found no room. The work gives up its copies, so that other work can end."""

    def __init__(self, refusal: errors.Error, copies_needed: int) -> None:
        self.refusal = refusal
        self.copies_needed = copies_needed


class ThrowawayCopies:
    """Throwaway copies of one cluster. It holds one at a time, and the branches of that one.

    When a group that fills the fleet is scored, its judges take turns for the room left.
    """

    def __init__(
        self, lease: Lease, cluster: Cluster, recorded: bool, room_to_begin: int = 1
    ) -> None:
        """It makes a fresh copy only once there is room for `room_to_begin` of them."""
        self.lease = lease
        self.before_pruning: Callable[[Cluster, Moment], object] = lambda copy, began: None
        """It is given each copy, and the moment at which that was made."""
        self._cluster = cluster
        self._recorded = recorded
        self._room_to_begin = room_to_begin
        self._latest = ExitStack()
        self._held: list[Cluster] = []
        self._has_lost_one = False
        self._fresh_since = time.monotonic()

    def fresh(self) -> Cluster:
        """Prunes the one that it gave before."""
        self._latest.close()
        forks = self._fork(self._cluster, self._room_to_begin, _PATIENCE_FOR_ROOM_S)
        copy = self._latest.enter_context(self._holding(forks))
        if len(forks) > 1:
            self.lease._discard(forks[1:])
        self._fresh_since = time.monotonic()
        return copy

    @contextmanager
    def branch(self, copy: Cluster) -> Iterator[Cluster]:
        """A fork of one of these copies, which is pruned after the block."""
        plain = Cluster(copy._connection, copy._record)  # A probe's handle would give its own kind.
        with self._holding(self._fork_a_branch(plain)) as fork:
            try:
                yield fork
            except (errors.Unavailable, errors.DeadlineExceeded):
                raise
            except Exception:
                self._has_lost_one = not is_cancelled() and self.has_lost_one()
                raise

    def has_lost_one(self) -> bool:
        try:
            for copy in self._held:
                copy.status()
        except errors.ClusterNotFound:
            return True
        return self._has_lost_one

    def _require_no_failed_request(self, copy: Cluster) -> None:
        try:
            failed = [each for each in copy.requests() if each.outcome == "failed"]
        except errors.ClusterNotFound:
            if self._recorded:
                raise
            self._has_lost_one = True
            return
        if failed:
            raise errors.OutsideUnavailable(
                f"{failed[0].url} failed while a task's start was probed: {failed[0].reason}"
            )

    def _fork_a_branch(self, copy: Cluster) -> Group:
        """Judges that each hold a copy could wait for each other for ever. So one waits only about
        as long as it has worked, and the one with least to lose gives way."""
        worked_s = time.monotonic() - self._fresh_since
        try:
            return self._fork(copy, 1, min(worked_s, _PATIENCE_FOR_ROOM_S))
        except _REFUSALS_FOR_ROOM as refusal:
            raise NoRoom(refusal, len(self._held) + 1) from None

    def _fork(self, cluster: Cluster, n: int, patience_s: float) -> Group:
        deadline, labels = time.monotonic() + patience_s, {"judging": self._cluster.id}
        is_late = False
        while True:
            try:
                return self.lease.fork(
                    cluster,
                    n,
                    clock="stepped",
                    labels=labels,
                    recorded=self._recorded,
                )
            except _REFUSALS_FOR_ROOM as error:
                if is_late or is_cancelled():
                    raise
                for memo in dispensable.copy():
                    memo.trim(0)
                logging.getLogger(__name__).info("a judge is waiting for room: %s", error)
                time.sleep(random.SystemRandom().uniform(0.1, 1))  # Leaves the caller's seed alone.
                is_late = time.monotonic() > deadline

    @contextmanager
    def _holding(self, forks: Group) -> Iterator[Cluster]:
        copy = forks[0]
        self._held.append(copy)
        try:
            yield copy
            self.before_pruning(copy, forks.cut.moment)
        finally:
            self._held.remove(copy)
            # Under a deadline this is tried only briefly. The lease prunes what is left.
            with deadlines.replaced(deadlines.current() and deadlines.for_clean_up()):
                with suppress(errors.DeadlineExceeded):
                    self.lease._discard([copy])

    def __enter__(self) -> "ThrowawayCopies":
        return self

    def __exit__(self, *raised: Any) -> None:
        self._latest.__exit__(*raised)


class _CallersCopies(ThrowawayCopies):
    """The first is the caller's, so this cannot give way to other work."""

    def __init__(self, lease: Lease, first: Cluster, more: Callable[[], Cluster] | None) -> None:
        super().__init__(lease, first, first.recorded)
        self._more = more
        self._began: Moment | None = None

    def fresh(self) -> Cluster:
        if self._began is None:
            self._began = self._cluster.status().moment
            return self._cluster
        return self._more() if self._more else self.lease.fork(self._cluster, at=self._began)[0]

    def _fork_a_branch(self, copy: Cluster) -> Group:
        return self._fork(copy, 1, _PATIENCE_FOR_ROOM_S)


@contextmanager
def beginning_with(
    first: Cluster, more: Callable[[], Cluster] | None = None
) -> Iterator[ThrowawayCopies]:
    """Copies of which the caller makes the first. The others are `more`, or forks of its past."""
    with Lease(Fleet(first._connection)) as lease:
        yield _CallersCopies(lease, first, more)


def in_copies(lease: Lease, cluster: Cluster, work: Callable[[ThrowawayCopies], Value]) -> Value:
    """Does work whose only result is its value, in throwaway copies of a cluster.

    They are not recorded, so they end with their host. The work then begins again in recorded ones,
    which get through any number of faults. A user's probe may have hidden the loss, or raised an
    error of its own for it, so only the fleet is believed.

    Work that finds no room for a branch begins again too, once there is room for all it needs.
    """
    recorded, room, deadline = False, 1, math.inf
    while True:
        with ThrowawayCopies(lease, cluster, recorded, room) as copies:
            try:
                value = work(copies)
                if recorded or not copies.has_lost_one():
                    return value
            except NoRoom as crowded:
                deadline = min(deadline, time.monotonic() + _PATIENCE_FOR_ROOM_S)
                if time.monotonic() > deadline or is_cancelled():
                    raise crowded.refusal from None
                room = max(room, crowded.copies_needed)
                continue
            except (errors.Unavailable, errors.DeadlineExceeded):
                raise
            except Exception:
                if recorded or is_cancelled() or not copies.has_lost_one():
                    raise
        recorded = True


def in_copies_with_no_agent(
    lease: Lease, cluster: Cluster, work: Callable[[ThrowawayCopies], Value]
) -> Value:
    """Likewise, but it raises OutsideUnavailable if a server has failed a guest of any copy.

    A status shows such a failure only once an agent acts, and the next command may never come.
    """

    def checked(copies: ThrowawayCopies) -> Value:
        copies.before_pruning = lambda copy, began: copies._require_no_failed_request(copy)
        value = work(copies)
        copies._latest.close()
        return value

    return in_copies(lease, cluster, checked)


def in_a_copy(lease: Lease, cluster: Cluster, work: Callable[[Cluster], Value]) -> Value:
    """Like `in_copies`, in one."""
    return in_copies(lease, cluster, lambda copies: work(copies.fresh()))

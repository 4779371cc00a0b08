"""Work that siblings in the same state do only once.

A state is known by its digest, so nothing is shared by a guess. Scores are always shared. With
`looks=True`, a look leaves the state as it was, and siblings stay identical for much longer:

    a: look m0: df    wait 10    look m1: ps    m1: FIX    done
    b: look m1: ps    look m0: df    wait 10    m1: FIX    done

b is given a's `df`. Its `ps` runs, since a's came in a later state. For its wait, b becomes a fork
of a snapshot that a left. Both take the fix, and end with one digest, so they are judged once.

A snapshot costs a fork, and memory. So one is made only for an action that a second episode has
asked for, or for a wait of an episode that has changed nothing yet.
"""

from __future__ import annotations

import threading
import weakref
from collections.abc import Callable, Hashable
from contextlib import suppress
from dataclasses import astuple, dataclass
from typing import NamedTuple

from .. import errors
from ..blocking import Cluster, Fleet
from ..lease import Lease
from .actions import Step
from .copies import dispensable
from .drift import Drift
from .memo import Memo
from .shell_state import Shells
from .task import Score, Task

_MOST_SCORES = 4096
_MOST_LOOKS = 2048
_MOST_SNAPSHOTS = 16
_MOST_ASKED = 4096


@dataclass(frozen=True)
class Shared:
    """How much was asked for, and how much of that a sibling had already computed."""

    looks: int = 0
    looks_shared: int = 0
    changes: int = 0
    """Waits, commands and power cycles."""
    changes_shared: int = 0
    scores: int = 0
    scores_shared: int = 0

    def __add__(self, other: Shared) -> Shared:
        return Shared(*(mine + theirs for mine, theirs in zip(astuple(self), astuple(other))))

    def __str__(self) -> str:
        return (
            f"shared {self.looks_shared} of {self.looks} looks, {self.changes_shared} of "
            f"{self.changes} changes and {self.scores_shared} of {self.scores} scores"
        )


class Outcome(NamedTuple):
    step: Step
    shells: Shells


class _Snapshot(NamedTuple):
    """A cluster just after a step."""

    outcome: Outcome
    lease: Lease
    cluster: Cluster

    def discard(self) -> None:
        with suppress(errors.Error):  # The lease tries again, or has pruned it.
            self.lease._discard([self.cluster])


class Siblings:
    """What the episodes of one task and seed have computed, in this process."""

    def __init__(self) -> None:
        self.scores = Memo[Score](_MOST_SCORES)
        self.looks = Memo[Step](_MOST_LOOKS)
        self.drift = Drift()
        self._snapshots = Memo[_Snapshot | None](_MOST_SNAPSHOTS, _discard)
        dispensable.add(self._snapshots)
        self._lock = threading.Lock()
        self._times_asked: dict[Hashable, int] = {}  # Oldest first.
        self._players: weakref.WeakSet[object] = weakref.WeakSet()

    def join(self, episode: object) -> None:
        with self._lock:
            self._players.add(episode)

    def leave(self, episode: object) -> None:
        """The clusters that it holds are pruned when the last episode leaves."""
        with self._lock:
            self._players.discard(episode)
            is_last = not self._players
        if is_last:
            self._snapshots.trim(0)
            self.drift.forget()

    def change(
        self,
        key: Hashable,
        lease: Lease,
        cluster: Cluster,
        *,
        take: Callable[[], Outcome],
        become: Callable[[Cluster], bool],
        is_likely_shared: bool,
    ) -> tuple[Outcome, bool]:
        """Takes a step, or has the cluster `become` a fork of one that has. Says which.

        `key` has the cluster's digest and the action.
        """
        self._count(key)
        taken: list[Outcome] = []

        def take_and_keep() -> _Snapshot | None:
            taken.append(take())
            is_wanted = is_likely_shared or self._times_asked.get(key, 0) > 1
            if taken[0].step.format_error or not is_wanted:
                return None
            try:
                [kept] = lease.fork(cluster, labels={"snapshot-of": cluster.id})
            except (errors.BudgetExceeded, errors.QuotaExceeded):
                return None
            return _Snapshot(taken[0], lease, kept)

        snapshot, _ = self._snapshots.get(key, take_and_keep)
        if taken:
            return taken[0], False
        if snapshot and become(snapshot.cluster):
            return snapshot.outcome, True
        return take(), False

    def _count(self, key: Hashable) -> None:
        with self._lock:
            self._times_asked[key] = self._times_asked.pop(key, 0) + 1
            if len(self._times_asked) > _MOST_ASKED:
                del self._times_asked[next(iter(self._times_asked))]


def _discard(snapshot: _Snapshot | None) -> None:
    if snapshot:
        snapshot.discard()


_known: weakref.WeakValueDictionary[Hashable, Siblings] = weakref.WeakValueDictionary()
_finding = threading.Lock()


def siblings_of(fleet: Fleet, task: Task, seed: int) -> Siblings:
    """The same for every start. Whatever holds the result must hold the task.

    A fleet's folder stands for that fleet and for one user, who has clusters and recordings apart.
    """
    with _finding:
        return _known.setdefault(
            (fleet._connection._folder.path.resolve(), id(task), seed), Siblings()
        )

"""Scores by digest, so that siblings in the same state are judged once."""

import threading
import weakref
from collections.abc import Callable

from .. import deadlines, errors
from ..cancellations import is_cancelled
from .task import Score

_MOST_SCORES = 4096
_CHECK_DEADLINE_EVERY_S = 0.1


class ScoreCache:
    """For the episodes of one task."""

    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._scores: dict[str, Score] = {}  # Oldest first.
        self._being_judged: set[str] = set()

    def get(self, digest: str, judge: Callable[[], Score]) -> Score:
        """Waits for a twin that is being judged, and takes its place if that fails."""
        with self._changed:
            while digest in self._being_judged:
                self._changed.wait(_CHECK_DEADLINE_EVERY_S)
                deadlines.check()
                if is_cancelled():
                    raise errors.Cancelled("the score was cancelled")
            if digest in self._scores:
                return self._scores[digest]
            self._being_judged.add(digest)
        score = None
        try:
            score = judge()
            return score
        finally:
            with self._changed:
                if score:
                    self._scores[digest] = score
                if len(self._scores) > _MOST_SCORES:
                    del self._scores[next(iter(self._scores))]
                self._being_judged.remove(digest)
                self._changed.notify_all()


_shared: weakref.WeakValueDictionary[int, ScoreCache] = weakref.WeakValueDictionary()
_sharing = threading.Lock()


def shared_scores(task_id: int) -> ScoreCache:
    """The one cache of the task with this `id`. Whatever holds the cache must hold the task."""
    with _sharing:
        return _shared.setdefault(task_id, ScoreCache())

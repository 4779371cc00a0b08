"""Two ways to grow the tree: a group of rollouts from one state, and a beam search."""

from __future__ import annotations

import logging
import statistics
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import suppress
from contextvars import copy_context
from typing import TypeVar, overload

from .. import errors
from ..arguments import Clock
from ..cancellations import is_cancelled
from . import episode_log
from .actions import FormatError, Step
from .episode import DEFAULT_IDLE_S, Episode, close_all, clusters_of, new_group, stop_sharing
from .sharing import Shared
from .task import Score

_ROUNDING_ERROR = 1e-11

Item = TypeVar("Item")
Value = TypeVar("Value")
Policy = Callable[[Episode], str | Step]
"""Chooses an episode's next action, or takes it, with `reply` or `call`, and gives that step.

It is called from many threads at once.
"""


class Rollouts(Sequence[Episode]):
    """Siblings that have been played and scored. A `with` block closes them."""

    scores: list[Score]
    rewards: list[float]
    failures: dict[Episode, Exception]
    """Siblings that raised an error. They are closed, have no score, and are not in the group."""
    shared: Shared
    """How much work they shared."""

    def __init__(
        self,
        episodes: Sequence[Episode],
        scores: Sequence[Score],
        kept: int | None = None,
        failures: Mapping[Episode, Exception] | None = None,
    ) -> None:
        self.failures = dict(failures or {})
        self._kept = len(episodes) if kept is None else kept
        self._episodes = list(episodes)
        self.scores = list(scores)
        self.shared = sum((episode.shared for episode in episodes), Shared())
        self.rewards = [score.reward for score in scores]
        # As they were scored: an episode may take more steps afterwards.
        self._merits = list(map(_merit, episodes, scores))

    def advantages(self) -> list[float]:
        """Each reward less the group's mean, in standard deviations. Zeros if all are equal."""
        mean, deviation = statistics.fmean(self.rewards), statistics.pstdev(self.rewards)
        do_differ = deviation > _ROUNDING_ERROR
        return [(reward - mean) / deviation if do_differ else 0.0 for reward in self.rewards]

    def keep(self, count: int) -> list[Episode]:
        """Returns the best few, best first, and closes the rest. Fewer steps break a tie."""
        if count < 0:
            raise errors.InvalidRequest(f"cannot keep {count} episodes: give a count, 0 or more")
        if min(count, len(self)) > self._kept:
            raise errors.InvalidRequest(f"cannot keep {count}: keep={self._kept} closed the others")
        # None is closed in favour of one that has been lost.
        left = set(self[0]._family.lease.clusters()) if self else set()
        order = sorted(
            range(len(self)), key=lambda i: (self[i].cluster in left, self._merits[i]), reverse=True
        )
        close_all([self[i] for i in order[count:]])
        self._kept = min(self._kept, count)
        return [self[i] for i in order[:count]]

    def close(self) -> None:
        """Closes every episode."""
        close_all(self)

    def __enter__(self) -> Rollouts:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @overload
    def __getitem__(self, index: int) -> Episode:
        ...

    @overload
    def __getitem__(self, index: slice) -> Sequence[Episode]:
        ...

    def __getitem__(self, index: int | slice) -> Episode | Sequence[Episode]:
        return self._episodes[index]

    def __iter__(self) -> Iterator[Episode]:
        return iter(self._episodes)

    def __len__(self) -> int:
        return len(self._episodes)


def rollout(
    start: Episode,
    policy: Policy,
    n: int = 48,
    max_steps: int = 20,
    *,
    keep: int | None = None,
    max_failures: int | None = None,
    clock: Clock | None = None,
    reseed: bool = False,
    idle: float | None = DEFAULT_IDLE_S,
    wait: float = 0,
) -> Rollouts:
    """Forks `start` n ways, plays each until it is done or out of steps, and scores it.

    `start` is not changed. An episode whose policy, action or score raises is closed, and is left
    out of the result but for its `failures`. The others play on.

    Args:
        keep: Closes each episode as soon as so many others have beaten it, which frees its memory
            for those still playing. `Rollouts.keep` then gives the ones that are left.
        max_failures: One more than this stops and closes them all, and its error is raised. By
            default it is half of n.
        idle: Stops a live clock after so many wall seconds unused, as when its episode has ended.
            Choose more than the policy's longest pause, or None.
        wait: How many seconds to wait for room in a full fleet.
    """
    if keep is not None and keep < 0:
        raise errors.InvalidRequest(f"cannot keep {keep} episodes: give a count, 0 or more")
    # Even one alone is a group of its own.
    episodes = start._fork(n, new_group(), None, clock=clock, reseed=reseed, idle=idle, wait=wait)
    contest = _Contest(episodes, n if keep is None else keep)
    failures: dict[Episode, Exception] = {}

    def play(episode: Episode) -> Score:
        for _ in range(max_steps):
            try:
                chosen = policy(episode)
            except FormatError as error:  # From `parse_reply`. It must not void the episode.
                chosen = episode._refuse("", error, None)
            if not isinstance(chosen, Step):
                episode.act(chosen)
            if episode.done:
                break
        return episode.score()

    def try_to_play(episode: Episode) -> Score | None:
        try:
            score = play(episode)
        except Exception as error:
            failures[episode] = error
            episode_log.record_failure(episode, error)
            if len(failures) > (n // 2 if max_failures is None else max_failures) or is_cancelled():
                raise
            logging.getLogger(__name__).warning("left out %r, which raised %r", episode, error)
            with suppress(errors.Error):  # The lease tries again.
                episode.close()
            return None
        contest.offer(episode, score)
        return score

    scores = _at_once(try_to_play, episodes, or_close=episodes)
    stop_sharing(episodes)
    scored = [episode for episode in episodes if episode not in failures]
    return Rollouts(scored, [score for score in scores if score], keep, failures)


class _Contest:
    """Prunes each episode once `keep` others have beaten it.

    An episode's cluster is settled only when it has ended, so `Group.best` is given those alone.
    """

    def __init__(self, episodes: Sequence[Episode], keep: int) -> None:
        self._episodes = episodes
        self._keep = keep
        self._merits: dict[Episode, tuple[float, int]] = {}  # Of those that are not yet beaten.
        self._pruning = threading.Lock()

    def offer(self, episode: Episode, score: Score) -> None:
        self._merits[episode] = _merit(episode, score)
        with self._pruning:
            left = [each for each in self._episodes if each in self._merits]
            if len(left) <= self._keep:
                return
            # The winners stay under the lease, so that they do not outlive the trainer.
            best = clusters_of(left).best(self._keep, protect=False)
            for each in left:
                best.offer(each.cluster, self._merits[each])
            winners = best.winners
            for each in left:
                if each.cluster not in winners:
                    del self._merits[each]


def _merit(episode: Episode, score: Score) -> tuple[float, int]:
    return score.reward, -len(episode.steps)


def beam_search(
    start: Episode,
    propose: Callable[[Episode], Iterable[str]],
    width: int = 2,
    depth: int = 5,
    *,
    value: Callable[[Episode, Score], float] = lambda episode, score: score.reward,
) -> tuple[Episode, Score]:
    """Looks for the actions that solve a task, and returns the best state that it found.

    In each round, every action that `propose` gives for a state of the beam is taken in a fork of
    that state, and the `width` best by `value` are the next beam. The search ends at the first
    whole reward. `start` is not changed, and only the episode that is returned is left open.
    """
    if width < 1:
        raise errors.InvalidRequest(f"a beam's width must be 1 or more, not {width}")
    opened = start.fork()

    def expand(parent: Episode) -> list[tuple[Episode, str]]:
        # An action that is proposed twice would lead to the same state twice.
        proposed = [] if parent.done else list(dict.fromkeys(propose(parent)))
        children = parent.fork(len(proposed)) if proposed else []
        opened.extend(children)
        return list(zip(children, proposed))

    def take(move: tuple[Episode, str]) -> tuple[float, Episode, Score]:
        episode, action = move
        episode.act(action)
        score = episode.score()
        return value(episode, score), episode, score

    try:
        beam, best, best_score = list(opened), opened[0], start.score()
        for _ in range(depth):
            if best_score.reward == 1:
                break
            moves = [move for some in _at_once(expand, beam, or_close=opened) for move in some]
            tried = _at_once(take, moves, or_close=opened)
            tried.sort(key=lambda each: -each[0])
            beam = [episode for _, episode, _ in tried[:width]]
            for _, episode, score in tried:
                if score.reward > best_score.reward:
                    best, best_score = episode, score
            alive = dict.fromkeys([best, *beam])
            close_all([episode for episode in opened if episode not in alive])
            opened[:] = alive
        opened.remove(best)
        return best, best_score
    finally:
        close_all(opened)


def _at_once(
    function: Callable[[Item], Value], items: Sequence[Item], or_close: Sequence[Episode]
) -> list[Value]:
    """At the first failure, or at Ctrl-C, closing the episodes is what stops the other threads."""
    context = copy_context()

    def run(item: Item) -> Value:
        return context.copy().run(function, item)

    with ThreadPoolExecutor(len(items) or 1) as threads:
        try:
            futures = [threads.submit(run, item) for item in items]
            for future in as_completed(futures):
                future.result()
        except BaseException:
            close_all(or_close)
            raise
    return [future.result() for future in futures]

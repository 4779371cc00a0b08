"""One attempt at a task, which can be forked at any step."""

from __future__ import annotations

import logging
import random
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress

from .. import deadlines, errors
from ..arguments import Clock
from ..blocking import Cluster, Fleet, Group
from ..lease import DEFAULT_TTL_S, Lease
from . import actions
from .actions import DONE, Step
from .swarm import find_task
from .task import Score, Task, raising_failures

DEFAULT_IDLE_S = 60.0

_PATIENCE_FOR_ROOM_S = 300


@contextmanager
def start(
    fleet: Fleet,
    task: Task | str,
    *,
    ttl: float = DEFAULT_TTL_S,
    progress: Callable[[str], object] | None = None,
) -> Iterator[Episode]:
    """Creates a task's cluster, breaks it, and gives the episode that all others are forked from.

    When the block ends, it and all its forks are pruned, unless protected. If this process dies,
    they are pruned within `ttl` seconds. `progress` hears of an environment's first boot.
    """
    with Lease(fleet, ttl) as lease:
        yield Episode.begin(lease, task, progress)


class Episode:
    """A task's cluster, and the steps that led to its state. Use it from one thread at a time."""

    task: Task
    cluster: Cluster
    steps: list[Step]

    def __init__(
        self,
        lease: Lease,
        task: Task,
        baseline: Mapping[str, object],
        cluster: Cluster,
        steps: Sequence[Step] = (),
    ) -> None:
        self.task = task
        self.cluster = cluster
        self.steps = list(steps)
        self._lease = lease
        self._baseline = baseline

    @classmethod
    def begin(
        cls, lease: Lease, task: Task | str, progress: Callable[[str], object] | None = None
    ) -> Episode:
        """Like `start`, under a lease of the caller's."""
        task = find_task(task)
        labels = {"task": task.name}
        cluster = lease.create(task.environment, clock="stepped", labels=labels, progress=progress)
        try:
            task.set_up(raising_failures(cluster))
            with _throwaway_copy(lease, cluster) as copy:
                baseline = task.baseline(copy)
            task.inject(raising_failures(cluster))
        except BaseException:
            cluster.prune(missing_ok=True)
            raise
        return cls(lease, task, baseline, cluster)

    @property
    def prompt(self) -> str:
        """The task, and how to act."""
        return f"{self.task.prompt}\n\n{actions.instructions(self.cluster)}"

    @property
    def done(self) -> bool:
        """Whether the agent has said so."""
        return bool(self.steps) and self.steps[-1].action.strip() == DONE

    def transcript(self) -> str:
        """The prompt and every step, as one text."""
        steps = (f"> {step.action}\n{step.observation}".rstrip() for step in self.steps)
        return "\n\n".join([self.prompt, *steps])

    def act(self, action: str, *, deadline: float | None = None) -> Step:
        """Does "MACHINE: COMMAND", "power-cycle MACHINE" or "done".

        After `deadline` wall seconds the command is killed, and this raises DeadlineExceeded.
        """
        with deadlines.limit(deadline):
            self.steps.append(actions.perform(self.cluster, action))
        return self.steps[-1]

    def score(self, *, deadline: float | None = None) -> Score:
        """Judges a fork, so the episode can go on, and the agent finds no trace of the judge.

        After `deadline` wall seconds it gives no score, and raises DeadlineExceeded.
        """
        with deadlines.limit(deadline), _throwaway_copy(self._lease, self.cluster) as copy:
            return self.task.judge(copy, self._baseline)

    def fork(
        self,
        n: int = 1,
        *,
        clock: Clock | None = None,
        reseed: bool = False,
        idle: float | None = DEFAULT_IDLE_S,
        wait: float = 0,
    ) -> list[Episode]:
        """Makes n exact copies, all or none. The options are those of `Cluster.fork`.

        Unless `idle` is None, a live clock stops while its episode is unused.
        """
        labels = {"task": self.task.name}
        group = self._lease.fork(
            self.cluster, n, clock=clock, reseed=reseed, labels=labels, idle=idle, wait=wait
        )
        return [Episode(self._lease, self.task, self._baseline, c, self.steps) for c in group]

    def close(self) -> None:
        """Prunes its cluster, unless that is protected. Its steps stay, and so do its forks."""
        close_all([self])

    def __enter__(self) -> Episode:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<Episode of {self.task.name} in {self.cluster.id}, at step {len(self.steps)}>"


def close_all(episodes: Sequence[Episode]) -> None:
    """Closes them in one request."""
    if episodes:
        clusters_of(episodes).prune_unprotected()


def clusters_of(episodes: Sequence[Episode]) -> Group:
    """Requires at least one episode."""
    return episodes[0]._lease.fleet.group(each.cluster for each in episodes)


@contextmanager
def _throwaway_copy(lease: Lease, cluster: Cluster) -> Iterator[Cluster]:
    """When a group that fills the fleet is scored, its judges take turns for the room left."""
    deadline = time.monotonic() + _PATIENCE_FOR_ROOM_S
    while True:
        try:
            [copy] = lease.fork(cluster, clock="stepped", labels={"judging": cluster.id})
            break
        except errors.BudgetExceeded as error:
            if time.monotonic() > deadline:
                raise
            logging.getLogger(__name__).info("a judge is waiting for room: %s", error)
            time.sleep(random.SystemRandom().uniform(0.1, 1))  # Leaves the caller's seed alone.
    try:
        yield copy
    finally:
        # Under a deadline this is tried only briefly. The lease prunes what is left.
        with deadlines.replaced(deadlines.current() and deadlines.for_clean_up()):
            with suppress(errors.DeadlineExceeded):
                copy.prune_unprotected()

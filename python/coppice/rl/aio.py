"""`coppice.rl` for asyncio: the same calls, awaited, on a fleet from `coppice.aio.connect`.

    async def policy(episode: rl.aio.Episode) -> rl.Step:
        return await episode.reply(await ask_a_model(episode.transcript()))

    async with coppice.aio.connect() as fleet, rl.aio.start(fleet, "bad-deploy") as start:
        group = await rl.aio.rollout(start, policy, n=48)

A task's probes are plain functions, so each call runs its blocking twin in a thread of its own, and
the loop is never held up. Cancelling a call ends its work, and waits for that thread.
"""

from __future__ import annotations

import asyncio
import inspect
import sys
import threading
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from concurrent.futures import Future
from contextlib import asynccontextmanager, suppress
from contextvars import copy_context
from typing import Any, TypeVar, overload

from .. import aio, blocking
from ..blocking.connection import Connection
from ..cancellations import CancelScope, Interrupted, in_scope
from ..lease import DEFAULT_TTL_S, Lease
from ..v1 import coppice_pb2 as api
from . import episode as episodes
from . import search, task_checks
from .actions import Step
from .judge_machine import JUDGE
from .sharing import Shared
from .task import Score, Task

__all__ = ["Episode", "Rollouts", "attach", "beam_search", "check", "rollout", "start"]

Value = TypeVar("Value")

_blocking_twins: weakref.WeakKeyDictionary[aio.Fleet, blocking.Fleet] = weakref.WeakKeyDictionary()


@asynccontextmanager
async def start(
    fleet: aio.Fleet,
    task: Task | str,
    *,
    seed: int | None = None,
    ttl: float = DEFAULT_TTL_S,
    progress: Callable[[str], object] | None = None,
    cache: bool | None = None,
    looks: bool = False,
) -> AsyncIterator[Episode]:
    """Like `rl.start`."""
    lease = Lease(_blocking_twin(fleet), ttl)
    try:
        begun = await in_thread(
            lambda: episodes.Episode.begin(
                lease, task, progress, seed=seed, cache=cache, looks=looks
            )
        )
        yield Episode(fleet, begun)
    finally:
        await _close_after(sys.exc_info()[1], lease.close)


async def attach(
    fleet: aio.Fleet, id: str, task: Task | str | None = None, *, ttl: float = DEFAULT_TTL_S
) -> Episode:
    """Like `rl.attach`."""
    twin = _blocking_twin(fleet)
    return Episode(fleet, await in_thread(lambda: episodes.attach(twin, id, task, ttl=ttl)))


async def check(fleet: aio.Fleet, task: Task | str, **options: Any) -> task_checks.TaskCheck:
    """Like `rl.check`."""
    twin = _blocking_twin(fleet)
    return await in_thread(lambda: task_checks.check(twin, task, **options))


async def rollout(
    start: Episode,
    policy: Callable[[Episode], Awaitable[str | Step] | str],
    n: int = 48,
    max_steps: int = 20,
    **options: Any,
) -> Rollouts:
    """Like `rl.rollout`. The policy runs on the loop."""
    calls = _CallsOnLoop(start)
    choose = calls.of(policy)
    played = await in_thread(lambda: search.rollout(start._twin, choose, n, max_steps, **options))
    return Rollouts(played, calls.wrap)


async def beam_search(
    start: Episode,
    propose: Callable[[Episode], Awaitable[Iterable[str]] | Iterable[str]],
    width: int = 2,
    depth: int = 5,
    *,
    value: Callable[[Episode, Score], Awaitable[float] | float] = lambda _, score: score.reward,
) -> tuple[Episode, Score]:
    """Like `rl.beam_search`. `propose` and `value` run on the loop."""
    calls = _CallsOnLoop(start)
    best, score = await in_thread(
        lambda: search.beam_search(
            start._twin, calls.of(propose), width, depth, value=calls.of(value)
        )
    )
    return calls.wrap(best), score


class Episode:
    """Like `rl.Episode`, whose options its methods take. Use it from one task at a time."""

    def __init__(self, fleet: aio.Fleet, twin: episodes.Episode) -> None:
        self._fleet = fleet
        self._twin = twin
        self.id = twin.id
        self.task = twin.task
        self.seed = twin.seed
        self.prompt = twin.prompt
        self.tools = twin.tools
        self.steps = twin.steps
        self.transcript = twin.transcript
        self.looks = twin.looks
        self.cluster: aio.Cluster = _WithoutJudge(fleet, twin.cluster)

    @property
    def shared(self) -> Shared:
        return self._twin.shared

    @property
    def done(self) -> bool:
        return self._twin.done

    @property
    def answer(self) -> str | None:
        return self._twin.answer

    async def act(self, action: str, **options: Any) -> Step:
        return await in_thread(lambda: self._twin.act(action, **options))

    async def reply(self, text: str, **options: Any) -> Step:
        return await in_thread(lambda: self._twin.reply(text, **options))

    async def call(
        self, tool: str, arguments: Mapping[str, object] | str = "", **options: Any
    ) -> Step:
        return await in_thread(lambda: self._twin.call(tool, arguments, **options))

    async def score(self, *, deadline: float | None = None) -> Score:
        return await in_thread(lambda: self._twin.score(deadline=deadline))

    async def fork(self, n: int = 1, **options: Any) -> list[Episode]:
        copies = await in_thread(lambda: self._twin.fork(n, **options), undo=episodes.close_all)
        return [Episode(self._fleet, each) for each in copies]

    async def close(self) -> None:
        await in_thread(self._twin.close)

    async def __aenter__(self) -> Episode:
        return self

    async def __aexit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        await _close_after(error, self._twin.close)

    def __repr__(self) -> str:
        return repr(self._twin)


class Rollouts(Sequence[Episode]):
    """Like `rl.Rollouts`."""

    def __init__(self, twin: search.Rollouts, wrap: Callable[[episodes.Episode], Episode]) -> None:
        self._twin = twin
        self._wrap = wrap
        self._episodes = list(map(wrap, twin))
        self.scores = twin.scores
        self.rewards = twin.rewards
        self.shared = twin.shared
        self.advantages = twin.advantages
        self.failures = {wrap(episode): error for episode, error in twin.failures.items()}

    async def keep(self, count: int) -> list[Episode]:
        return list(map(self._wrap, await in_thread(lambda: self._twin.keep(count))))

    async def close(self) -> None:
        await in_thread(self._twin.close)

    async def __aenter__(self) -> Rollouts:
        return self

    async def __aexit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        await _close_after(error, self._twin.close)

    @overload
    def __getitem__(self, index: int) -> Episode:
        ...

    @overload
    def __getitem__(self, index: slice) -> Sequence[Episode]:
        ...

    def __getitem__(self, index: int | slice) -> Episode | Sequence[Episode]:
        return self._episodes[index]

    def __len__(self) -> int:
        return len(self._episodes)


class _WithoutJudge(aio.Cluster):
    """As in handles.py. It has its twin's record, and so follows that to another cluster."""

    def __init__(self, fleet: aio.Fleet, twin: blocking.Cluster) -> None:
        self._twin = twin
        super().__init__(fleet._connection, twin._record)

    @property
    def _record(self) -> api.Cluster:
        return self._twin._record

    @_record.setter
    def _record(self, heard: api.Cluster) -> None:
        self._twin._record = heard

    @property
    def machines(self) -> list[aio.Machine]:
        return [machine for machine in super().machines if machine != JUDGE]

    def _chosen(self, machine: str | None) -> str | Sequence[str] | None:
        return self.machines if machine is None else machine


class _CallsOnLoop:
    """Lets the threads of one search call the user's functions on the loop."""

    def __init__(self, start: Episode) -> None:
        self._fleet = start._fleet
        self._loop = asyncio.get_running_loop()
        self._wrapped = {start._twin: start}

    def wrap(self, twin: episodes.Episode) -> Episode:
        """Always the same object for one episode, since a policy may use it as a key."""
        if twin not in self._wrapped:
            self._wrapped[twin] = Episode(self._fleet, twin)
        return self._wrapped[twin]

    def of(self, function: Callable[..., Any]) -> Callable[..., Any]:
        async def run(twin: episodes.Episode, *rest: object) -> object:
            found = function(self.wrap(twin), *rest)
            return await found if inspect.isawaitable(found) else found

        def call(twin: episodes.Episode, *rest: object) -> object:
            future = asyncio.run_coroutine_threadsafe(run(twin, *rest), self._loop)
            try:
                with in_scope(future.cancel):
                    return future.result()
            finally:
                future.cancel()

        return call


def _blocking_twin(fleet: aio.Fleet) -> blocking.Fleet:
    """A second connection to the same hosts, which is closed when `fleet` is freed."""
    if fleet not in _blocking_twins:
        connection = Connection(fleet._connection._folder, fleet._connection._patience_s)
        _blocking_twins[fleet] = blocking.Fleet(connection)
        weakref.finalize(fleet, connection.close)
    return _blocking_twins[fleet]


async def _close_after(error: BaseException | None, close: Callable[[], None]) -> None:
    """A cancelled block does not wait out an outage. Its lease, or a time to live, prunes later."""

    def try_briefly() -> None:
        (scope := CancelScope()).cancel()
        with scope.applied(), suppress(Interrupted):
            close()

    await in_thread(try_briefly if isinstance(error, asyncio.CancelledError) else close)


async def in_thread(
    function: Callable[[], Value], undo: Callable[[Value], object] = lambda value: None
) -> Value:
    """Not in a pool, where slow calls would hold up the rest, or wait for calls that they hold up.

    If the caller is cancelled and the function succeeds all the same, `undo` gets its value.
    """
    scope, outcome = CancelScope(), Future[Value]()
    outcome.set_running_or_notify_cancel()  # A second cancellation ends only the wait for it.

    def run() -> None:
        try:
            with scope.applied():
                value = function()
                if scope.cancelled:
                    undo(value)
            outcome.set_result(value)
        except StopIteration as error:  # A future of asyncio's refuses it, and would never end.
            failure = RuntimeError("a blocking call raised StopIteration")
            failure.__cause__ = error
            outcome.set_exception(failure)
        except BaseException as error:
            outcome.set_exception(error)

    threading.Thread(target=copy_context().run, args=[run], daemon=True).start()
    ended = asyncio.wrap_future(outcome)
    try:
        return await asyncio.shield(ended)
    except asyncio.CancelledError:
        threading.Thread(target=scope.cancel, daemon=True).start()
        await asyncio.gather(ended, return_exceptions=True)
        raise

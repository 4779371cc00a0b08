"""Makes the cluster that a task begins from, or finds one that any process has made.

A cached start is an ordinary stepped cluster. Labels identify it, and its time
to live removes it, so the fleet is the only place where the cache has any state.
"""

import functools
import hashlib
import os
import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from .. import deadlines, errors
from ..blocking import Cluster, Fleet
from ..cancellations import is_cancelled
from ..lease import Lease
from . import judge_machine, records
from .catalog import is_bundled
from .copies import throwaway_copy
from .handles import for_probes
from .judge_machine import JUDGE
from .task import Task

Progress = Callable[[str], object] | None

_KEPT_FOR_S = 300
_MOST_KEPT = 32
_POLL_S = 0.1
_READY = {"cached-start": "ready"}


def make(
    lease: Lease, task: Task, seed: int | None, progress: Progress, **options: Any
) -> tuple[Cluster, records.Start]:
    """The options are those of `Fleet.create`."""
    cluster = _create(lease, task, {}, progress, **options)
    return cluster, _break(lease, cluster, task, seed)


def fork_cached(
    lease: Lease, task: Task, seed: int | None, progress: Progress
) -> tuple[Cluster, records.Start]:
    """With no seed, any start of this task will do. One process makes it while the others wait."""
    if not is_bundled(task):
        raise errors.InvalidRequest(
            f"cannot cache the start of {task.name}: only a bundled or generated task is the same "
            "in every process. Start it once, and fork that."
        )
    wanted = {"start": _hash(task.name, _code_hash(), os.environ.get("COPPICE_ARCH", ""))}
    if seed is not None:
        wanted["start-seed"] = _hash(str(seed))
    while True:
        found = lease.fleet.list(wanted)
        if ready := [each for each in found if _READY.items() <= each.labels.items()]:
            with suppress(errors.ClusterNotFound):  # It has just expired.
                if forked := _fork(lease, min(ready, key=_age), task):
                    return forked
        elif not found:
            _make_cached(lease, task, seed, wanted, progress)
        else:
            deadlines.check()
            if is_cancelled():
                raise errors.Cancelled("the start was cancelled")
            time.sleep(_POLL_S)


def _fork(lease: Lease, start: Cluster, task: Task) -> tuple[Cluster, records.Start] | None:
    """Any client can act on a cached start. One that has changed leaves the cache."""
    [cluster] = lease.fork(start, clock="stepped", labels={"task": task.name})
    try:
        if cluster.digest() != start.labels.get("start-digest"):
            start.label({"start": "", "cached-start": ""})
            cluster.prune()
            return None
        start._update(ttl_us=_KEPT_FOR_S * 10**6, extend_only=True)
        with throwaway_copy(lease, cluster) as copy:
            return cluster, records.read(copy)[0]
    except BaseException:
        cluster.prune(missing_ok=True)
        raise


def _make_cached(
    lease: Lease, task: Task, seed: int | None, wanted: dict[str, str], progress: Progress
) -> None:
    """Does nothing if another process has begun first."""
    seed = secrets.randbits(63) if seed is None else seed
    _evict(lease.fleet)
    cluster = _create(lease, task, {**wanted, "start-seed": _hash(str(seed))}, progress)
    if min(lease.fleet.list(wanted), key=_age, default=cluster) != cluster:
        cluster.prune(missing_ok=True)
        return
    _break(lease, cluster, task, seed)
    cluster.expire(_KEPT_FOR_S)
    cluster.label({**_READY, "lease": "", "start-digest": cluster.digest()})


def _evict(fleet: Fleet) -> None:
    """Leaves room for one more. Those that were used longest ago go first."""
    kept = sorted(fleet.list(_READY), key=lambda each: -each._record.expires_us)
    fleet.group(kept[_MOST_KEPT - 1 :]).prune_unprotected()


def _age(cluster: Cluster) -> tuple[int, str]:
    return cluster._record.created_us, cluster.id


def _hash(*texts: str) -> str:
    return hashlib.sha256("\0".join(texts).encode()).hexdigest()[:24]


@functools.cache
def _code_hash() -> str:
    """Another release may mean something else by a task's name."""
    return _hash(*(each.read_text() for each in sorted(Path(__file__).parent.rglob("*.py"))))


def _create(
    lease: Lease, task: Task, labels: dict[str, str], progress: Progress, **options: Any
) -> Cluster:
    labels = {"task": task.name, **labels}
    return lease.create(
        task.environment, clock="stepped", labels=labels, progress=progress, spare=JUDGE, **options
    )


def _break(lease: Lease, cluster: Cluster, task: Task, seed: int | None) -> records.Start:
    """Sets it up, and injects the fault. If that fails, it is pruned."""
    seed = secrets.randbits(63) if seed is None else seed
    try:
        judge_machine.boot(cluster)
        # What the set-up draws may show in the cluster, so it must not be what the judge draws.
        staged = for_probes(cluster, f"set-up {seed}")
        staged.exec(["bash", "-c", ":"])  # Or else every fork would read bash from the disk.
        task.set_up(staged)
        with throwaway_copy(lease, cluster) as copy:
            baseline = task.baseline(copy, seed)
        task.inject(staged)
        judge_machine.disconnect(cluster)  # The task may have healed every link.
        if task.faults:
            with throwaway_copy(lease, cluster) as copy:
                task.require_broken(copy, seed)
        begun = records.Start(task.name, is_bundled(task), seed, baseline)
        records.write_start(cluster, begun)
    except BaseException:
        cluster.prune(missing_ok=True)
        raise
    return begun

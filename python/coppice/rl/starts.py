"""Makes the cluster that a task begins from, or finds one in the cache.

A start is made in two stages. Its base has the judge's machine booted, and the task's `prepare`
done, and is the same for many tasks. The start is a base with the task set up and broken.
"""

import functools
import secrets
from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import Any

from .. import errors
from ..aio import built_folders
from ..blocking import Cluster
from ..lease import Lease
from . import environment_folders, judge_machine, judgement, origins, records, start_keys
from .catalog import is_bundled
from .cluster_cache import CachedCluster, Labels
from .copies import (
    ThrowawayCopies,
    in_a_copy,
    in_copies,
    in_copies_with_no_agent,
    pruned_on_failure,
)
from .handles import answer_of, for_probes
from .task import Goal, Score, Task

_STEADY_FOR_S = 1

Progress = Callable[[str], object] | None


def make(
    lease: Lease,
    task: Task,
    seed: int | None,
    progress: Progress,
    check_origin: Callable[[Cluster], object] = lambda made: None,
    **options: Any,
) -> tuple[Cluster, records.Start]:
    """The options are those of `Fleet.create`."""
    made = _create(lease, task, progress, {"task": task.name}, **options)
    with pruned_on_failure(lease, made):
        check_origin(made)
        _prepare(task, made)
        return made, _break(lease, made, task, secrets.randbits(63) if seed is None else seed)


def fork_cached(
    lease: Lease, task: Task, seed: int | None, progress: Progress
) -> tuple[Cluster, records.Start]:
    """All who give no seed share one start, whose seed is random."""
    cached = _cached_start(lease, task, seed, progress)
    with pruned_on_failure(lease, cached.fork({"task": task.name})) as cluster:
        return cluster, in_a_copy(lease, cluster, records.read)[0]


def _cached_start(lease: Lease, task: Task, seed: int | None, progress: Progress) -> CachedCluster:
    if seed is None and not is_bundled(task):
        seed = start_keys.own(task).seed
    chosen = secrets.randbits(63) if seed is None else seed
    seeded = {"start-seed": start_keys.short_hash(str(chosen))}
    saved = origins.saved_digest(lease.fleet, task)
    folder = None if saved or is_bundled(task) else built_folders.folder_of(origins.name_of(task))
    environment = environment_folders.token(lease, task, folder, progress) if folder else saved
    has_a_base = task.prepare or saved  # To import an export takes many seconds.

    def create(key: Labels) -> Cluster:
        labels = {"task": task.name, **key, **seeded}
        if has_a_base:
            return _cached_base(lease, task, environment, saved, progress).fork(labels)
        return _create(lease, task, progress, labels)

    def finish(cluster: Cluster) -> None:
        if not has_a_base:
            _prepare(task, cluster)
        _break(lease, cluster, task, chosen)

    key = {"start": start_keys.of_start(task, environment)} | (
        {"start-unseeded": "yes"} if seed is None else seeded
    )
    return CachedCluster(lease=lease, key=key, state="ready", create=create, finish=finish)


def _cached_base(
    lease: Lease, task: Task, environment: str, saved: str, progress: Progress
) -> CachedCluster:
    return CachedCluster(
        lease=lease,
        key={"start": start_keys.of_base(task, environment)},
        state="base",
        create=functools.partial(_create, lease, task, progress, saved_as=saved),
        finish=functools.partial(_prepare, task),
    )


def _create(
    lease: Lease, task: Task, progress: Progress, labels: Labels, **options: Any
) -> Cluster:
    return origins.create(lease, task, labels=labels, progress=progress, **options)


def _prepare(task: Task, cluster: Cluster) -> None:
    judge_machine.boot(cluster)
    staged = for_probes(cluster, "prepare")
    staged.exec(["bash", "-c", ":"])  # Or else every fork would read bash from the disk.
    if task.prepare:
        task.prepare(staged)
        _sync_disks(staged)


def _sync_disks(staged: Cluster) -> None:
    """Keeps a power cycle from undoing what the task wrote.

    The task may have turned a machine off or stalled a file system, so the results are ignored.
    Within the timeout, Linux writes back every other file system by itself.
    """
    staged.exec(["/run/coppice/sh", "-c", "sync"], timeout=60)


def _set_up(task: Task, cluster: Cluster, seed: int) -> Cluster:
    """Gives the handle that the task's functions get."""
    # What the set-up draws may show in the cluster, so it must not be what the judge draws.
    staged = for_probes(cluster, f"set-up {seed}")
    task.set_up(staged)
    _sync_disks(staged)
    return staged


def _break(lease: Lease, cluster: Cluster, task: Task, seed: int) -> records.Start:
    """Sets a base up, and injects the fault."""

    def digest() -> str:
        return "" if is_bundled(task) else cluster.digest()

    base_digest = digest()
    staged = _set_up(task, cluster, seed)
    probing = in_copies if is_bundled(task) else in_copies_with_no_agent  # Those download nothing.
    baseline = probing(lease, cluster, lambda copies: judgement.baseline(task, copies, seed))
    if task.keep and not is_bundled(task):
        _require_steady(lease, cluster, task, seed, baseline)
    task.inject(staged)
    ran = start_keys.SetUp(baseline, base_digest, digest())
    _sync_disks(staged)
    judge_machine.disconnect(cluster)
    if not is_bundled(task):
        start_keys.own(task).set_ups.put(seed, ran)
    if task.faults:
        probing(lease, cluster, lambda copies: judgement.require_broken(task, copies, seed))
    begun = records.Start(task.name, is_bundled(task), seed, baseline, task.version, task._member)
    begun = replace(begun, base_digest=ran.base_digest, broken_digest=ran.broken_digest)
    # The tests score the bundled tasks' starts.
    if not task.healthy and not begun.is_bundled:
        _require_unsolved(lease, cluster, task, begun)
    cluster.set_agent_acts()
    records.write_start(cluster, begun)
    return begun


def _require_steady(
    lease: Lease, healthy: Cluster, task: Task, seed: int, baseline: Mapping[str, object]
) -> None:
    """A kept value that changes by itself, as a clock does, would make every reward 0."""

    def values_later(copies: ThrowawayCopies) -> dict[str, object]:
        return judgement.baseline(task, copies, seed, after_s=_STEADY_FOR_S)

    later = in_copies_with_no_agent(lease, healthy, values_later)
    if changed := [name for name in baseline if later[name] != baseline[name]]:
        raise errors.InvalidRequest(
            f"{task.name} is to keep {changed}, which changed in {_STEADY_FOR_S} s with no fault "
            "and no action. Have each `keep` probe give only what stays the same."
        )


def remake_healthy(lease: Lease, task: Task, seed: int, like: Cluster) -> Cluster:
    """The cluster from which a start's baseline was taken, made again."""
    machines = {"arch": like.arch, "machine_version": like.machine_version}
    with pruned_on_failure(lease, _remake_base(lease, task, **machines)) as made:
        _set_up(task, made, seed)
    return made


def _remake_base(lease: Lease, task: Task, **machines: Any) -> Cluster:
    made = _create(lease, task, None, {"task": task.name}, **machines)
    with pruned_on_failure(lease, made):
        _prepare(task, made)
    return made


def set_up_here(lease: Lease, task: Task, begun: records.Start, like: Cluster) -> dict[str, object]:
    """Has this Task object run its `set_up` and `inject`, and gives the baseline that it finds.

    An attached episode needs that, since its goals may read what those functions note in Python.
    Raises InvalidRequest if they make another start from the same base, as their notes are of that.
    """
    seed = begun.seed

    def set_up() -> start_keys.SetUp:
        with pruned_on_failure(lease, _remake_base(lease, task, arch=like.arch)) as made:
            base_digest = made.digest()
            staged = _set_up(task, made, seed)
            found = in_copies_with_no_agent(
                lease, made, lambda some: judgement.kept_values(task.keep, some, seed)
            )
            task.inject(staged)
            broken_digest = made.digest()
        lease._discard([made])
        return start_keys.SetUp(found, base_digest, broken_digest)

    ran, _ = start_keys.own(task).set_ups.get(seed, set_up)
    if ran.base_digest == begun.base_digest and ran.broken_digest != begun.broken_digest:
        raise errors.InvalidRequest(
            f"the `set_up` and `inject` of {task.name} now make another start than this episode's, "
            "so its goals could go by the wrong values. Pass the task as it was then, and have "
            "those functions draw only from `rl.secret_random(cluster)`."
        )
    return ran.baseline


def _require_unsolved(lease: Lease, cluster: Cluster, task: Task, begun: records.Start) -> None:
    """One look would not do, since a fault may heal by itself within the time to settle.

    A start has no answer, so a goal that reads the answer says nothing about the fault.
    """
    of_the_answer: set[str] = set()

    def noting_answers(name: str, goal: Goal) -> Goal:
        def is_met(copy: Cluster) -> object:
            before = answer_of(copy).times_read
            try:
                return goal.is_met(copy)
            finally:
                if answer_of(copy).times_read > before:
                    of_the_answer.add(name)

        return replace(goal, is_met=is_met)

    goals = {name: noting_answers(name, goal) for name, goal in task._as_goals().items()}
    judged = replace(task, goals=goals) if task.answer else task

    def judge(copies: ThrowawayCopies) -> Score:
        return judgement.judge(judged, copies, begun.baseline, begun.seed)

    score = in_copies_with_no_agent(lease, cluster, judge)
    repairs = [name for name in task.goals if name not in of_the_answer]
    if repairs and not score.damage and all(score.goals[name] == 1 for name in repairs):
        earned = "all but its answer's share" if of_the_answer else "1"
        raise errors.TaskFailed(
            f"the start of {task.name} earns {earned} with no repair, since it meets {repairs}. "
            "Check that `inject` breaks what the goals look at, and that the fault lasts. If doing "
            "nothing is the right answer, give the task `healthy=True`."
        )

"""What a task's cluster is made from: an environment, a saved cluster, or one of the fleet."""

import os
from contextlib import suppress
from pathlib import Path
from typing import Any

from .. import errors
from ..aio import built_folders
from ..arguments import BundledEnvironment
from ..blocking import Cluster, Fleet
from ..lease import Lease
from . import shell_state
from .catalog import is_bundled
from .copies import pruned_on_failure
from .handles import without_judge
from .judge_machine import JUDGE
from .task import Task

DIGEST = "environment-digest"
"""A label of each episode: the digest that its cluster had before the task did anything to it."""


def name_of(task: Task) -> str:
    environment = task.environment
    return os.fspath(environment) if isinstance(environment, str | os.PathLike) else environment.id


def saved_digest(fleet: Fleet, task: Task) -> str:
    """Stands for the saved state that a task starts from: a cluster's, or a kept environment's.

    It is empty for a bundled environment, and for one that is made from its folder.
    """
    saved, name = _find_saved(fleet, task), name_of(task)
    if isinstance(saved, Cluster):
        return saved.digest()
    if saved:
        return _hash_list(task, saved) if saved.is_dir() else str(stamp(saved.stat()))
    if is_bundled(task) or built_folders.folder_of(name):
        return ""
    kept = (each for each in fleet.environments() if not each.bundled)
    return " ".join(sorted(each.version for each in kept if each.name == name))


def is_gone(fleet: Fleet, task: Task) -> bool:
    """Whether the folder, file or cluster that a task starts from no longer exists."""
    try:
        _find_saved(fleet, task)
    except (errors.BadEnvironment, errors.ClusterNotFound):
        return True
    return False


def stamp(status: os.stat_result) -> tuple[int, ...]:
    """It changes whenever the file is written to."""
    return status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def create(lease: Lease, task: Task, saved_as: str = "", **options: Any) -> Cluster:
    """A stepped cluster that has the judge's machine. The options are those of `Fleet.create`.

    `saved_as` is what `saved_digest` gave, if a cache is about to file the result under that.
    """
    if saved := _find_saved(lease.fleet, task):
        made = _copy(lease, saved, options["labels"])
    else:
        name = BundledEnvironment(name_of(task)) if is_bundled(task) else name_of(task)
        made = lease.create(name, clock="stepped", spare=JUDGE, **options)
    with pruned_on_failure(lease, made):
        if saved_as and saved_as != saved_digest(lease.fleet, task):
            raise errors.InvalidRequest(
                f"the `environment` of task {task.name} changed while it was being copied. Leave "
                f"{name_of(task)} alone, or give the task a fork of it."
            )
        made.label({DIGEST: made.digest()})
    return made


def _find_saved(fleet: Fleet, task: Task) -> Path | Cluster | None:
    name = name_of(task)
    if is_bundled(task):
        return None
    if not isinstance(task.environment, str | os.PathLike):
        return _at_rest(task, fleet.get(name))
    if built_folders.folder_of(name):
        return None
    if Path(name, "cluster.state").is_file() or (Path(name).is_file() and _is_a_path(name)):
        return Path(name)
    if os.sep in name or name.endswith(".coppice"):
        raise errors.BadEnvironment(
            f"the `environment` of task {task.name} is {name}, which from {os.getcwd()} is neither "
            "a folder with an environment.toml nor what `save` or `export` wrote"
        )
    with suppress(errors.ClusterNotFound):
        return _at_rest(task, fleet.get(name))
    return None


def _is_a_path(name: str) -> bool:
    """A file that happens to be called `swarm` must not hide that environment."""
    return os.sep in name or "." in name


def _at_rest(task: Task, cluster: Cluster) -> Cluster:
    if cluster.clock == "live" and not cluster.paused:
        raise errors.InvalidRequest(
            f"the `environment` of task {task.name} is {cluster.id}, whose clock is running, so "
            "no two starts would be alike. Pause it, or give the task a stepped fork of it."
        )
    return cluster


def _hash_list(task: Task, export: Path) -> str:
    """An import refuses an export that differs from its list."""
    try:
        return (export / "cluster.hashes").read_text(errors="replace")
    except OSError as error:
        raise errors.InvalidRequest(
            f"the `environment` of task {task.name} is an export whose cluster.hashes cannot be "
            f"read: {error.strerror}. Import it, and export it again."
        ) from None


def _copy(lease: Lease, saved: Path | Cluster, labels: dict[str, str]) -> Cluster:
    """Only a new root can be given one more machine, so a fork would not do."""
    if isinstance(saved, Path) and not saved.is_dir():
        with lease.load(saved, clock="stepped", paused=True) as loaded:
            return _copy(lease, loaded, labels)
    has_judge = (saved / JUDGE).is_dir() if isinstance(saved, Path) else JUDGE in saved.machines
    spare = None if has_judge else JUDGE
    made = lease.import_(saved, clock="stepped", labels=labels, spare=spare)
    with pruned_on_failure(lease, made):
        made.set_agent_acts(False)  # What the set-up cannot download is no agent's choice.
        if has_judge:  # It was an episode's. The reboot of that machine will erase its record.
            shell_state.forget(without_judge(made))
    return made

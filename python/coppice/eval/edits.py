"""Refuses to add to results whose tasks or environments have changed since."""

from collections.abc import Iterable

from .. import errors
from ..lease import Lease
from ..rl import origins, task_sources
from ..rl.catalog import find_task
from ..rl.task import Task
from ..rl.trajectory_format import Trajectory


def require_none(lease: Lease, scored: Iterable[Trajectory]) -> None:
    digests: dict[str, str] = {}  # By environment.
    for each in scored:
        task = find_task(name := each["task"])
        if (played := each.get("task_version", "")) != task.version:
            raise _refusal(f"version {played!r} of {name}, which is now {task.version!r}")
        if modules := task_sources.edited(each.get("sources", {})):
            raise _refusal(f"{name} from before an edit to {', '.join(modules)}")
        if then := each.get("environment_digest"):
            if (environment := origins.name_of(task)) not in digests:
                digests[environment] = _digest_of_environment(lease, task)
            if digests[environment] != then:
                raise _refusal(f"{name} from before a change to the environment {environment}")


def _digest_of_environment(lease: Lease, task: Task) -> str:
    made = origins.create(lease, task, labels={})
    digest = made.labels[origins.DIGEST]
    made.prune()
    return digest


def _refusal(what: str) -> errors.InvalidRequest:
    return errors.InvalidRequest(f"these results have {what}. Choose another --out.")

"""The tasks that any process can find by their names."""

from .. import errors
from . import generated
from .swarm import TASKS
from .task import Task

_FIXED = dict(TASKS)  # A program may have added its own to TASKS.


def find_task(task: Task | str) -> Task:
    if isinstance(task, Task):
        return task
    if not (found := _find(task)):
        raise errors.NotFound(
            f"there is no task {task!r}. Choose from {', '.join(TASKS)}, or name a generated one, "
            "such as swarm-train-7 or kubernetes-test-7."
        )
    return found


def is_bundled(task: Task) -> bool:
    """False also for a task that is derived from a bundled one, and has kept its name."""
    return task is (_FIXED.get(task.name) or generated.find(task.name))


def _find(name: str) -> Task | None:
    return TASKS.get(name) or generated.find(name)

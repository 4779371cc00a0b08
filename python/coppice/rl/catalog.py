"""The tasks that any process can find by their names.

A name is a fixed task's, a generated one's, or MODULE:NAME for a task of the user's own. If NAME is
a function from a seed to a task, MODULE:NAME:SEED is one of that family.
"""

import dataclasses
import functools
import importlib
import inspect
import os
import re
import sys
import threading
import typing
from collections.abc import Callable, Collection
from types import ModuleType

from .. import errors
from . import generated
from .swarm import TASKS
from .task import Task

_FIXED = dict(TASKS)  # A program may have added its own to TASKS.
_OWN = re.compile(r"(?P<module>\w+(?:\.\w+)*):(?P<name>\w+)(?::(?P<seed>0|[1-9][0-9]{0,19}))?")
_MOST_MEMBERS_KEPT = 4096

_drawing = threading.RLock()


def find_task(task: Task | str) -> Task:
    if isinstance(task, Task):
        return task
    if not isinstance(task, str):
        raise errors.InvalidRequest(f"a task is an rl.Task or the name of one, not {task!r}")
    if own := _OWN.fullmatch(task):
        return _find_own(task, own)
    if not (found := TASKS.get(task) or generated.find(task)):
        raise errors.NotFound(
            f"there is no task {task!r}. Choose from {', '.join(TASKS)}, or name a generated one, "
            "such as swarm-train-7 or kubernetes-test-7, or one of your own, as MODULE:NAME."
        )
    return found


def as_named(task: Task, name: str) -> Task:
    """The task as this name would give it. A member of a family knows which one it is."""
    is_a_member = (own := _OWN.fullmatch(name)) and own["seed"] and not is_bundled(task)
    return dataclasses.replace(task, _member=name) if is_a_member else task


def is_bundled(task: Task) -> bool:
    """False also for a task that is derived from a bundled one, and has kept its name."""
    return task is (_FIXED.get(task.name) or generated.find(task.name))


def is_a_family(name: str) -> bool:
    """Whether it needs a seed to name a task."""
    own = _OWN.fullmatch(name)
    return bool(own and not own["seed"] and not isinstance(_import(own), Task))


def tasks_of(modules: Collection[str]) -> dict[str, Task]:
    """By their names, and without their families."""
    return {
        f"{module}:{name}": each
        for module in modules
        for name, each in vars(_import_module(module)).items()
        if isinstance(each, Task)
    }


def require_offered(name: str, modules: Collection[str]) -> None:
    """For a name from a server's client, who must not choose what code the server imports."""
    if (own := _OWN.fullmatch(str(name))) and own["module"] not in modules:
        raise errors.InvalidRequest(
            f"this server offers no tasks of the module {own['module']}. Its operator can start "
            f"it with `--tasks {own['module']}`."
        )


def _find_own(name: str, own: re.Match[str]) -> Task:
    found = _import(own)
    if isinstance(found, Task) == bool(own["seed"]):
        base = f"{own['module']}:{own['name']}"
        advice = (
            "one task. Give no seed" if own["seed"] else f"a family. Add a seed, as in {base}:7"
        )
        raise errors.InvalidRequest(f"{base} is {advice}.")
    if isinstance(found, Task):
        return found
    with _drawing:
        return _member(found, int(own["seed"]), name)


@functools.lru_cache(_MOST_MEMBERS_KEPT)
def _member(family: Callable[[int], Task], seed: int, name: str) -> Task:
    """The same object each time, so that its episodes share a start even if it has no version."""
    if not isinstance(task := family(seed), Task):
        raise errors.InvalidRequest(f"{name} gave {task!r:.80}. Have it give an rl.Task.")
    return as_named(task, name)


def _import(own: re.Match[str]) -> Task | Callable[[int], Task]:
    module, name = own["module"], own["name"]
    found = getattr(_import_module(module), name, None)
    if isinstance(found, Task):
        return found
    function = found.func if isinstance(found, functools.partial) else found
    if callable(found) and callable(function) and inspect.isfunction(inspect.unwrap(function)):
        if not _is_pythons(function.__module__):
            return typing.cast(Callable[[int], Task], found)
    raise errors.NotFound(
        f"{module} has no task {name!r}, nor such a function from a seed to a task. Its tasks are: "
        f"{', '.join(tasks_of([module])) or 'none'}."
    )


def _import_module(name: str) -> ModuleType:
    """It also looks in the working folder, as servers of Python applications do."""
    if _is_pythons(name):
        raise errors.InvalidRequest(f"{name} is a module of Python's. Give your own another name.")
    if os.getcwd() not in sys.path:
        sys.path.append(os.getcwd())
    try:
        return importlib.import_module(name)
    except ModuleNotFoundError as error:
        if not f"{name}.".startswith(f"{error.name}."):
            raise  # The module is there, and its traceback says what it lacks.
        raise errors.NotFound(
            f"there is no module {name} in {os.getcwd()} or on PYTHONPATH. Name it as `import` "
            "would, without `.py`."
        ) from None


def _is_pythons(module: str) -> bool:
    return module.partition(".")[0] in sys.stdlib_module_names

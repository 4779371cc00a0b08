"""The keys of cached starts.

Any process may take a bundled task's start. A user's `set_up` and `inject` may read anything, and
may leave notes in Python for the goals. So only the Task object that ran them takes their start.
"""

import hashlib
import inspect
import os
import secrets
import threading
import weakref
from dataclasses import dataclass, field
from typing import NamedTuple

from . import origins, task_sources
from .catalog import is_bundled
from .memo import Memo
from .task import Task

_MOST_SET_UPS = 4096


class SetUp(NamedTuple):
    """One run of a task's `set_up` and `inject`. See `records.Start`."""

    baseline: dict[str, object]
    base_digest: str
    broken_digest: str


@dataclass(frozen=True)
class Own:
    """What this process has for one Task object, or for one `prepare`."""

    token: str = field(default_factory=lambda: secrets.token_hex(16))
    seed: int = field(default_factory=lambda: secrets.randbits(63))
    """For the cached starts that are given none."""
    set_ups: Memo[SetUp] = field(default_factory=lambda: Memo(_MOST_SET_UPS))
    """The latest for each seed with which the task has been set up and broken here."""


_owns: dict[int, Own] = {}  # By each object's id, for as long as it lives.
_finding = threading.Lock()


def own(task_or_prepare: object) -> Own:
    with _finding:
        if id(task_or_prepare) not in _owns:
            _owns[id(task_or_prepare)] = Own()
            weakref.finalize(task_or_prepare, _owns.pop, id(task_or_prepare))
        return _owns[id(task_or_prepare)]


def of_start(task: Task, environment: str = "") -> str:
    """`environment` stands for its present state, unless it is a bundled one."""
    maker = "bundled" if is_bundled(task) else _token(task)
    return short_hash("start", task.name, maker, *_setting(task, environment))


def of_base(task: Task, environment: str = "") -> str:
    """A base is shared by the seeds of one task, and by members of a family with one `prepare`."""
    if is_bundled(task):  # Those of one environment have the same `prepare`, if they have one.
        maker = "bundled"
    elif not task.prepare:
        maker = "nobody"
    elif task._member and inspect.isfunction(task.prepare):
        maker = f"{task._member.rpartition(':')[0]} {task.version} {_token(task.prepare)}"
    else:
        maker = _token(task)
    return short_hash("base", maker, *_setting(task, environment))


def short_hash(*texts: str) -> str:
    return hashlib.sha256(ascii(texts).encode()).hexdigest()[:24]


def _token(task_or_prepare: object) -> str:
    """A child of `os.fork` has its parent's objects, and not what its siblings go on to note."""
    return f"{own(task_or_prepare).token} {os.getpid()}"


def _setting(task: Task, environment: str) -> list[str]:
    """Another release may mean something else by a task's name."""
    arch = os.environ.get("COPPICE_ARCH", "")
    return [environment or origins.name_of(task), task_sources.of_this_release(), arch]

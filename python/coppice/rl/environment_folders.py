"""Notices an edit to the folder of a task's environment.

Only a create knows what a folder comes to. So whenever any of its files has been written to, this
creates a cluster from it, and compares that one's digest with the last.
"""

import os
import secrets
import stat
import threading
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from ..aio import built_folders
from ..lease import Lease
from . import origins
from .memo import Memo
from .start_keys import short_hash
from .task import Task

_MOST_STAMPS = 256
_MOST_BASES = 8  # `create` refuses more.

_by_stamp = Memo[str](_MOST_STAMPS)
_latest: dict[tuple[Path, str], tuple[str, str]] = {}  # A digest, and the token that it was given.
_noting = threading.Lock()


def token(lease: Lease, task: Task, folder: Path, progress: Callable[[str], object] | None) -> str:
    """It changes whenever the cluster that the folder makes does, and never changes back.

    So a start is never found again if the folder was edited while that start was being made.
    """
    place = folder.resolve(), os.environ.get("COPPICE_ARCH", "")

    def ask() -> str:
        made = origins.create(lease, task, labels={"task": task.name}, progress=progress)
        lease._discard([made])
        digest = made.labels[origins.DIGEST]
        with _noting:
            if _latest.get(place, ("", ""))[0] != digest:
                _latest[place] = digest, secrets.token_hex(16)
            return _latest[place][1]

    built_folders.pin_date(folder)  # Or else the first create would write to the folder.
    return _by_stamp.get((place, short_hash(*_stamps_of_inputs(folder))), ask)[0]


def _stamps_of_inputs(folder: Path, depth: int = 0) -> Iterator[str]:
    """A create sends the whole folder. A build also reads the paths that its file names."""
    for path in folder, *built_folders.sources(folder):
        yield from _stamps(path.resolve())
    if depth < _MOST_BASES and (base := built_folders.own_base(folder)):
        yield from _stamps_of_inputs(base, depth + 1)


def _stamps(path: Path) -> Iterator[str]:
    with suppress(OSError):  # If the environment needs it, `create` says what is wrong.
        status = path.lstat()
        yield f"{path} {origins.stamp(status)}"
        if stat.S_ISDIR(status.st_mode):
            for name in sorted(os.listdir(path)):
                yield from _stamps(path / name)
        elif stat.S_ISLNK(status.st_mode):
            yield str(origins.stamp(path.stat()))

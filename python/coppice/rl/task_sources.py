"""Notices edits to the code of tasks between two runs, by hashes of whole files.

It cannot see what that code fetches as it runs, such as a file of data. `Task.version` is for that.
"""

import functools
import hashlib
import importlib.util
import sys
from collections.abc import Iterable, Mapping
from pathlib import Path

from .task import Task

_COPPICE = __name__.partition(".")[0]
_NOT_USERS = sys.stdlib_module_names | {_COPPICE, "__main__", "sitecustomize"}


def snapshot(tasks: Iterable[Task | str]) -> dict[str, str]:
    """A hash for each module of the user's that is loaded, and one for `coppice.rl`.

    A module counts as it was when this first saw it. An installed library is not the user's, unless
    one of the tasks comes from it.
    """
    packages = {_package_of(task) for task in tasks}
    hashes = {_COPPICE: of_this_release()}
    for name, module in sys.modules.copy().items():
        package, file = name.partition(".")[0], getattr(module, "__dict__", {}).get("__file__")
        if isinstance(file, str) and package not in _NOT_USERS:
            if package in packages or not _is_installed(file):
                hashes[name] = _hash_at_first_sight(file)
    return hashes


def edited(recorded: Mapping[str, str]) -> list[str]:
    """The modules of an earlier `snapshot` that this process would load with other contents."""
    return sorted(name for name, then in recorded.items() if _hash_now(name) != then)


@functools.cache
def of_this_release() -> str:
    files = sorted(Path(__file__).parent.rglob("*.py"))
    return hashlib.sha256(
        "".join(_hash_at_first_sight(str(each)) for each in files).encode()
    ).hexdigest()


def _package_of(task: Task | str) -> str:
    module = task.partition(":")[0] if isinstance(task, str) else task.inject.__module__
    return str(module).partition(".")[0]


def _hash_now(name: str) -> str:
    if name == _COPPICE:
        return of_this_release()
    if file := getattr(sys.modules.get(name), "__file__", None):
        return _hash_at_first_sight(file)
    try:
        spec = importlib.util.find_spec(name)
    except (ImportError, ValueError):
        return ""
    return _hash_at_first_sight(spec.origin) if spec and spec.origin else ""


def _is_installed(file: str) -> bool:
    """Whether it is Python's own, or lies in a folder that packages have been installed into."""
    return any(map(_holds_libraries, Path(file).parents))


@functools.cache
def _holds_libraries(folder: Path) -> bool:
    is_pythons = folder == Path(functools.__file__).parent
    is_for_packages = folder.name in ("site-packages", "dist-packages")
    return is_pythons or is_for_packages or any(folder.glob("*.dist-info"))


@functools.cache
def _hash_at_first_sight(file: str) -> str:
    try:
        return hashlib.sha256(Path(file).read_bytes()).hexdigest()
    except OSError:  # It has been removed, or was loaded from an archive.
        return ""

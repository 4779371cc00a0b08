"""The keys of cached starts. Two tasks share a key only if they would make the same start."""

import functools
import hashlib
import os
import secrets
import threading
import weakref
from collections.abc import Iterator
from pathlib import Path

from ..aio import built_folders
from . import origins
from .catalog import is_bundled
from .fingerprints import fingerprint
from .task import Task, _OfAnswer

_CHUNK_BYTES = 1 << 20
_ALWAYS_READ_BELOW_BYTES = 1 << 20
_MOST_BASES = 8  # `create` refuses more.

# By each task's id, for as long as it lives.
_identities: dict[int, tuple[str, str]] = {}
_identifying = threading.Lock()


def of_start(task: Task, saved: str = "") -> str:
    """`saved` is from `origins.saved_digest`."""
    return short_hash("start", task.name, *_setting(task, _identify(task)[0], saved))


def of_base(task: Task, saved: str = "") -> str:
    """Tasks with the same environment and `prepare` share a base."""
    return short_hash("base", *_setting(task, _identify(task)[1], saved))


def short_hash(*texts: str) -> str:
    return hashlib.sha256(ascii(texts).encode()).hexdigest()[:24]


def _setting(task: Task, identity: str, saved: str) -> list[str]:
    name = origins.name_of(task)
    folder = None if is_bundled(task) else built_folders.folder_of(name)
    environment = saved or (_environment_hash(folder) if folder else name)
    return [identity, environment, _code_hash(), os.environ.get("COPPICE_ARCH", "")]


def _identify(task: Task) -> tuple[str, str]:
    """What stands for the whole task, and for its `prepare`.

    A task is taken as it was at its first start, since running it may change what it has captured.
    With no version, nothing says that a task which looks the same would read the same files.
    """
    if is_bundled(task):  # Those of one environment have the same `prepare`, if they have one.
        return "bundled", "bundled"
    with _identifying:
        if id(task) not in _identities:
            if task.version:
                found = fingerprint(_without_graders(task)), fingerprint(
                    (task.version, task.prepare)
                )
            else:
                found = secrets.token_hex(16), secrets.token_hex(16)
            _identities[id(task)] = found
            weakref.finalize(task, _identities.pop, id(task))
        return _identities[id(task)]


def _without_graders(task: Task) -> dict[str, object]:
    """No start has an answer, so they cannot shape one. And they may hold a model's client."""
    goals = {name: each for name, each in task.goals.items() if not isinstance(each, _OfAnswer)}
    return {**vars(task), "goals": goals, "environment": origins.name_of(task)}


@functools.cache
def _code_hash() -> str:
    """Another release may mean something else by a task's name."""
    return short_hash(*(each.read_text() for each in sorted(Path(__file__).parent.rglob("*.py"))))


def _environment_hash(folder: Path, depth: int = 0) -> str:
    """Of its file and of every path that this names, wherever the folder is."""
    sources = [folder / "environment.toml", *built_folders.sources(folder)]
    hashes = (short_hash(*_describe(each, frozenset())) for each in sources)
    base = built_folders.own_base(folder) if depth < _MOST_BASES else None
    of_base = _environment_hash(base, depth + 1) if base else ""
    return short_hash(built_folders.pin_date(folder), of_base, *hashes)


def _describe(path: Path, above: frozenset[Path]) -> Iterator[str]:
    """It follows links, but not round a loop."""
    try:
        if path.is_symlink():
            yield os.readlink(path)
        status = path.stat()
        yield oct(status.st_mode)
        if path.is_file():
            is_small = status.st_size < _ALWAYS_READ_BELOW_BYTES
            yield _file_hash(path) if is_small else _large_file_hash(path, origins.stamp(status))
        elif path.is_dir() and (real := path.resolve()) not in above:
            for name in sorted(set(os.listdir(path)) - {".git", "__pycache__"}):
                yield short_hash(name, *_describe(path / name, above | {real}))
    except OSError as error:  # If the environment needs it, `create` says what is wrong.
        yield str(error.errno)


@functools.lru_cache(4096)
def _large_file_hash(path: Path, stamp: tuple[int, ...]) -> str:
    """An image's archive is read again only once it has been written to."""
    return _file_hash(path)


def _file_hash(path: Path) -> str:
    digest = hashlib.sha256()
    with path.open("rb") as file:
        while chunk := file.read(_CHUNK_BYTES):
            digest.update(chunk)
    return digest.hexdigest()

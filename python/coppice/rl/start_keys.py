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
from .catalog import is_bundled
from .fingerprints import fingerprint
from .task import Task, _OfAnswer

_CHUNK_BYTES = 1 << 20
_ALWAYS_READ_BELOW_BYTES = 1 << 20

# By each task's id, for as long as it lives.
_identities: dict[int, tuple[str, str]] = {}
_identifying = threading.Lock()


def of_start(task: Task) -> str:
    return short_hash("start", task.name, *_setting(task, _identify(task)[0]))


def of_base(task: Task) -> str:
    """Tasks with the same environment and `prepare` share a base."""
    return short_hash("base", *_setting(task, _identify(task)[1]))


def short_hash(*texts: str) -> str:
    return hashlib.sha256(ascii(texts).encode()).hexdigest()[:24]


def _setting(task: Task, identity: str) -> list[str]:
    folder = None if is_bundled(task) else built_folders.folder_of(task.environment)
    environment = _environment_hash(folder) if folder else str(task.environment)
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
    return {**vars(task), "goals": goals}


@functools.cache
def _code_hash() -> str:
    """Another release may mean something else by a task's name."""
    return short_hash(*(each.read_text() for each in sorted(Path(__file__).parent.rglob("*.py"))))


def _environment_hash(folder: Path) -> str:
    """Of its file and of every path that this names, wherever the folder is."""
    sources = [folder / "environment.toml", *built_folders.sources(folder)]
    return short_hash(*(short_hash(*_describe(each, frozenset())) for each in sources))


def _describe(path: Path, above: frozenset[Path]) -> Iterator[str]:
    """It follows links, but not round a loop."""
    try:
        if path.is_symlink():
            yield os.readlink(path)
        status = path.stat()
        yield oct(status.st_mode)
        if path.is_file():
            is_small = status.st_size < _ALWAYS_READ_BELOW_BYTES
            yield _file_hash(path) if is_small else _large_file_hash(path, _stamp(status))
        elif path.is_dir() and (real := path.resolve()) not in above:
            for name in sorted(set(os.listdir(path)) - {".git", "__pycache__"}):
                yield short_hash(name, *_describe(path / name, above | {real}))
    except OSError as error:  # If the environment needs it, `create` says what is wrong.
        yield str(error.errno)


def _stamp(status: os.stat_result) -> tuple[int, ...]:
    return status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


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

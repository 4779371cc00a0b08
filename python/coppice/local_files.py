"""Writes the user's own files so that they appear whole, and outlast a power cut."""

import errno
import os
import secrets
import stat
from contextlib import suppress
from pathlib import Path
from typing import IO


def draft_path(path: Path) -> Path:
    """A name beside `path` that no other run has had, even one that was killed."""
    return path.with_name(f"{path.name[:50]}.{secrets.token_hex(6)}.partial")


def sync(path: Path) -> None:
    """Makes a file's content durable, or a folder's list of names."""
    try:
        descriptor = os.open(path, os.O_RDONLY)
    except PermissionError:  # A folder that may be written but not listed.
        return os.sync()
    try:
        _sync_descriptor(descriptor)
    finally:
        os.close(descriptor)


def _sync_descriptor(descriptor: int) -> None:
    try:
        os.fsync(descriptor)
    except OSError as error:
        if error.errno != errno.EINVAL:  # It has nothing to sync, as a pipe has not.
            raise


def make_folders(folder: Path) -> None:
    """Makes it and its missing parents, durably."""
    missing = [each for each in (folder, *folder.parents) if not each.exists()]
    folder.mkdir(parents=True, exist_ok=True)
    for each in missing:
        sync(each.parent)


def is_stream(path: Path) -> bool:
    """Whether it is a pipe, a device, or a name for an open descriptor, such as /dev/stdout."""
    if not path.exists():
        return False
    parent = path.parent.resolve()
    is_descriptor = path.is_symlink() and (parent == Path("/dev") or parent.is_relative_to("/proc"))
    return is_descriptor or not path.is_file()


def mode_of_copy(source: int, is_executable: bool) -> int:
    """The mode, before the umask, for a copy of a guest's file or folder.

    Its owner may always use it, and the group and others only if they may read the source.
    """
    group = stat.S_IRWXG if source & stat.S_IRGRP else 0
    others = stat.S_IRWXO if source & stat.S_IROTH else 0
    return (stat.S_IRWXU | group | others) & (0o777 if is_executable else 0o666)


def set_mode(file: int | Path, mode: int) -> None:
    """Does nothing on a file system that has no modes."""
    with suppress(OSError):
        os.chmod(file, mode)


def _inherit(old: os.stat_result, is_program: bool, draft: int) -> None:
    mode = old.st_mode & 0o777
    if is_program and not mode & stat.S_IXUSR:
        mode |= (mode & 0o444) >> 2
    with suppress(OSError):
        os.fchown(draft, -1, old.st_gid)
        os.fchown(draft, old.st_uid, -1)
    if os.fstat(draft).st_gid != old.st_gid:  # Another group gets no more than others do.
        mode &= 0o707 | (mode & 0o7) << 3
    set_mode(draft, mode)


class OutputFile:
    """A draft, which `publish` puts in the place of `path`. Otherwise a `with` block removes it.

    A file that is replaced keeps its owner and permissions, but a program is made executable.
    If `path` is a stream, and is given opened as `stream`, the bytes go straight to it.
    """

    def __init__(self, path: Path, mode: int = 0o666, stream: IO[bytes] | None = None) -> None:
        self._path = path
        self._draft = None if stream else draft_path(path)
        flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
        old = path.lstat() if not stream and not path.is_symlink() and path.is_file() else None
        self._is_new = not stream and not old
        first_mode = 0o600 if old else mode
        self.file = stream or open(os.open(self._draft or path, flags, first_mode), "wb")
        if old:
            _inherit(old, bool(mode & stat.S_IXUSR), self.file.fileno())

    def set_mode_if_new(self, mode: int) -> None:
        """In place of the mode that it began with, for one that is known only at the end."""
        if self._is_new:
            # An empty draft shows what the umask leaves. os.umask would change it for all threads.
            with OutputFile(self._path, mode) as sample:
                set_mode(self.file.fileno(), os.fstat(sample.file.fileno()).st_mode & 0o777)

    def publish(self) -> None:
        """The new name is durable once its folder has been synced."""
        self.file.flush()
        _sync_descriptor(self.file.fileno())
        if self._draft:
            self._draft.replace(self._path)

    def finish(self) -> None:
        """Publishes it, and syncs its folder."""
        self.publish()
        if self._draft:
            sync(self._path.parent)

    def __enter__(self) -> "OutputFile":
        return self

    def __exit__(self, *_: object) -> None:
        if self._draft:
            self._draft.unlink(missing_ok=True)
        self.file.close()

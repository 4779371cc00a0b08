"""Writes the user's own files so that they appear whole, and outlast a power cut."""

import errno
import os
import secrets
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


class OutputFile:
    """A draft, which `publish` puts in the place of `path`. Otherwise a `with` block removes it.

    If `path` is a stream, and is given opened as `stream`, the bytes go straight to it.
    """

    def __init__(self, path: Path, mode: int = 0o666, stream: IO[bytes] | None = None) -> None:
        self._path = path
        self._draft = None if stream else draft_path(path)
        flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
        self.file = stream or open(os.open(self._draft or path, flags, mode), "wb")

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

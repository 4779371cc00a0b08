"""Folders as streams of chunks, which is how they travel to and from hosts. Holes stay holes."""

import errno
import fcntl
import os
import re
import shutil
import stat
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path, PurePosixPath

from . import arguments, deadlines, local_files
from .errors import Error, InvalidRequest
from .v1 import coppice_pb2 as api

CHUNK_BYTES = 1 << 20
_LOST_AND_FOUND = "lost+found"  # An empty file system may have one.


def read_folder(folder: Path) -> Iterator[api.FileChunk]:
    for path in sorted(folder.rglob("*")):
        info = path.lstat()
        name = arguments.utf8(path.relative_to(folder))
        if stat.S_ISLNK(info.st_mode):
            yield api.FileChunk(path=name, mode=info.st_mode, data=os.fsencode(path.readlink()))
        elif stat.S_ISDIR(info.st_mode):
            yield api.FileChunk(path=name, mode=info.st_mode)
        elif stat.S_ISREG(info.st_mode):
            for offset, data in _extents(path):
                yield api.FileChunk(
                    path=name, file_bytes=info.st_size, mode=info.st_mode, offset=offset, data=data
                )


def _extents(path: Path) -> Iterator[tuple[int, bytes]]:
    """Yields the file's data, and at least once."""
    with open(path, "rb", buffering=0) as file:
        end = 0
        while True:
            try:
                start = file.seek(end, os.SEEK_DATA)
            except OSError as error:
                if error.errno != errno.ENXIO:
                    raise
                break
            end = file.seek(start, os.SEEK_HOLE)
            for offset in range(start, end, CHUNK_BYTES):
                yield offset, os.pread(file.fileno(), min(CHUNK_BYTES, end - offset), offset)
        if end == 0:
            yield 0, b""


def _below(folder: Path, name: str) -> Path:
    """The place for a file whose name came from afar, and so might try to leave the folder."""
    path = PurePosixPath(name)
    if path.is_absolute() or ".." in path.parts:
        raise Error(f"refusing to write {name!r} outside {folder}")
    return folder / path


def _is_current(folder: Path) -> bool:
    try:
        return folder.samefile(".")
    except OSError:  # It is new, or the current folder may not be searched.
        return False


def _is_empty_besides(folder: Path, draft: Path) -> bool:
    allowed = {draft, folder / _LOST_AND_FOUND}
    return folder.is_dir() and all(each in allowed for each in folder.iterdir())


def _lock(draft: Path, locks: ExitStack) -> bool:
    """False if a running export has the draft, or if its file system has no locks."""
    with suppress(OSError):
        descriptor = os.open(draft, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
        locks.callback(os.close, descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    return False


def _remove_abandoned_drafts(folder: Path) -> None:
    for path in folder.glob("*.partial"):
        draft = re.fullmatch(r"(.+)\.[0-9a-f]{12,}\.partial", path.name, re.DOTALL)
        with ExitStack() as locks:
            if draft and os.fsencode(folder.name).startswith(os.fsencode(draft[1])):
                if _lock(path, locks):
                    shutil.rmtree(path, ignore_errors=True)


class FolderWriter:
    """Writes chunks into a folder that is new or empty. They appear only at `finish`.

    They have the guests' secrets, so only their owner may read them.
    """

    def __init__(self, folder: Path) -> None:
        self._folder = folder.resolve()
        self._draft = beside = local_files.draft_path(self._folder)
        if self._folder.exists():
            _remove_abandoned_drafts(self._folder)
            self._draft = self._folder / beside.name
        if self._folder.exists() and not _is_empty_besides(self._folder, self._draft):
            raise InvalidRequest(f"{folder} is not an empty folder. Remove it, or choose another.")
        local_files.make_folders(self._folder.parent)
        self._draft.mkdir(0o700)
        self._locks = ExitStack()
        _lock(self._draft, self._locks)
        # If the draft cannot leave the folder, as with a mount point, it cannot take its place.
        if not (self._folder / _LOST_AND_FOUND).exists():
            with suppress(OSError):
                self._draft = self._draft.rename(beside)
        self.last = api.FileChunk()  # Without its data. An export that broke off goes on from it.

    def __enter__(self) -> "FolderWriter":
        return self

    def write(self, chunk: api.FileChunk) -> None:
        if self.last.checkpoint not in (b"", chunk.checkpoint):
            # It has begun again at another instant, so nothing of the first may stay.
            shutil.rmtree(self._draft)
            self._draft.mkdir(0o700)
            _lock(self._draft, self._locks)
        self.last = api.FileChunk(checkpoint=chunk.checkpoint, path=chunk.path, offset=chunk.offset)
        path = _below(self._draft, chunk.path)
        if not path.exists():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.touch(0o600)
            os.truncate(path, chunk.file_bytes)
        with open(path, "r+b") as file:
            file.seek(chunk.offset)
            file.write(chunk.data)

    def finish(self) -> None:
        """When this returns, they are on the disk."""
        for path in *self._draft.rglob("*"), self._draft:
            local_files.sync(path)
            deadlines.check()
        with suppress(OSError):  # Root may be filling another user's private folder.
            old = self._folder.stat()
            for path in *self._draft.rglob("*"), self._draft:
                os.lchown(path, old.st_uid, old.st_gid)
        # Whoever is in a folder would not see another that took its place.
        if self._draft.parent == self._folder or _is_current(self._folder):
            if not _is_empty_besides(self._folder, self._draft):
                raise OSError(errno.ENOTEMPTY, os.strerror(errno.ENOTEMPTY), str(self._folder))
            for path in sorted(self._draft.iterdir()):
                path.rename(self._folder / path.name)
            return local_files.sync(self._folder)
        self._draft.rename(self._folder)
        local_files.sync(self._folder.parent)

    def __exit__(self, *_: object) -> None:
        shutil.rmtree(self._draft, ignore_errors=True)
        self._locks.close()

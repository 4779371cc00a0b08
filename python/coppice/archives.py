"""Folders as tar archives, which is how they travel to and from machines."""

import logging
import os
import shutil
import stat
import tarfile
from itertools import takewhile
from pathlib import Path, PurePosixPath
from typing import IO

from .errors import TaskFailed


def pack(folder: Path, archive: IO[bytes]) -> None:
    """Leaves out times and owners, so that equal folders are equal inputs."""

    def plain(entry: tarfile.TarInfo) -> tarfile.TarInfo:
        entry.mtime = entry.uid = entry.gid = 0
        entry.uname = entry.gname = ""
        return entry

    with tarfile.open(fileobj=archive, mode="w", format=tarfile.GNU_FORMAT) as tar:
        for path in sorted(folder.iterdir()):
            tar.add(path, path.name, filter=plain)


def unpack(archive: IO[bytes], folder: Path) -> None:
    """The archive is a guest's, and so may be hostile.

    Nothing is written outside the folder, nothing in it is made to lead outside, and no link that
    is there already is followed. Of a file's mode, only whether it is a program is kept.
    """
    folder.mkdir(parents=True, exist_ok=True)
    try:
        with tarfile.open(fileobj=archive, mode="r:") as tar:
            for entry in tar:
                _unpack_entry(tar, entry, folder)
    except (tarfile.TarError, ValueError) as error:
        raise TaskFailed(f"the machine sent a damaged archive: {error}") from None


def _unpack_entry(tar: tarfile.TarFile, entry: tarfile.TarInfo, folder: Path) -> None:
    name = PurePosixPath(entry.name)
    if name.is_absolute() or ".." in name.parts:
        raise TaskFailed(f"the machine sent {entry.name!r}, which is outside the folder")
    if entry.isdir():
        return _make_real_folders(folder, name)
    is_link = entry.issym() and _stays_inside(name, PurePosixPath(entry.linkname))
    if not name.parts or not (is_link or entry.isreg()):
        return logging.getLogger("coppice").warning(
            "left out %r: it is not a file, a folder or a link that stays inside", entry.name
        )
    _make_real_folders(folder, name.parent)
    path = folder / name
    path.unlink(missing_ok=True)
    if is_link:
        return path.symlink_to(entry.linkname)
    mode = 0o777 if entry.mode & stat.S_IXUSR else 0o666
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
        content = tar.extractfile(entry)
        assert content
        shutil.copyfileobj(content, file)


def _stays_inside(link: PurePosixPath, target: PurePosixPath) -> bool:
    """It may climb, through the real folders that it lies in, and then only descend.

    A later ".." would climb from wherever another link had led.
    """
    climbs = len(list(takewhile("..".__eq__, target.parts)))
    return not target.is_absolute() and target.parts.count("..") == climbs < len(link.parts)


def _make_real_folders(path: Path, below: PurePosixPath) -> None:
    for part in below.parts:
        path = path / part
        if path.is_symlink() or path.is_file():
            raise TaskFailed(
                f"{str(path)!r} is a link or a file, where the copy has a folder. "
                "Remove it, or copy elsewhere."
            )
        path.mkdir(exist_ok=True)

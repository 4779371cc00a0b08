"""Folders as tar archives, which is how they travel to and from machines."""

import codecs
import io
import logging
import os
import re
import stat
import sys
import tarfile
import time
from collections.abc import Generator, Iterator
from itertools import takewhile
from pathlib import Path, PurePosixPath
from typing import IO

from . import local_files
from .disk_reserve import DiskReserve
from .errors import TaskFailed
from .file_chunks import CHUNK_BYTES

_BRIEFLY_S = 0.05
_LONGEST_EXTENSION = 64 << 10
_LARGEST_FILE = 1 << 40
_LONG_TEXTS = {tarfile.GNUTYPE_LONGNAME: "path", tarfile.GNUTYPE_LONGLINK: "linkpath"}
_FAR_FUTURE_S = 1 << 40  # As Task.write_folder asks.
_SHRANK = re.compile(rb"^\S*tar: (.*): File shrank by (\d{1,19}) bytes?; padding with zeros$", re.M)


def pack(folder: Path, archive: IO[bytes]) -> Generator[None, None, None]:
    """Packs a little at each step, so that the caller can give up in between.

    It leaves out times and owners, so that equal folders are equal inputs.
    """
    # TarFile would copy a whole file in one step, so it only describes them.
    describer = tarfile.TarFile(fileobj=io.BytesIO(), mode="w")
    waiting = sorted(os.listdir(folder), reverse=True)
    while waiting:
        path = folder / (name := waiting.pop())
        if not (entry := describer.gettarinfo(path, name)):
            logging.getLogger("coppice").warning("left out %r: it is a socket", name)
            continue
        entry.mtime = _FAR_FUTURE_S
        entry.uid = entry.gid = 0
        entry.uname = entry.gname = ""
        archive.write(entry.tobuf(tarfile.GNU_FORMAT))
        if entry.isreg():
            yield from _pack_content(path, entry.size, archive)
        elif entry.isdir():
            waiting += (f"{name}/{each}" for each in sorted(os.listdir(path), reverse=True))
        yield
    archive.write(bytes(2 * tarfile.BLOCKSIZE))
    archive.write(bytes(-archive.tell() % tarfile.RECORDSIZE))


def _pack_content(path: Path, size: int, archive: IO[bytes]) -> Iterator[None]:
    with open(path, "rb") as file:
        for offset in range(0, size, CHUNK_BYTES):
            wanted = min(CHUNK_BYTES, size - offset)
            if archive.write(file.read(wanted)) < wanted:
                raise OSError(f"{path} shrank while it was read")
            yield
    archive.write(bytes(-size % tarfile.BLOCKSIZE))


def unpack(
    archive: IO[bytes], folder: Path, complaints: bytes = b""
) -> Generator[None, None, None]:
    """Does a little of the work at each step, so that the caller can give up in between.

    The archive is a guest's, and so may be hostile. Nothing is written outside the folder, nothing
    in it is made to lead outside, and no link that is there already is followed. Of a file's mode,
    only who may read it and whether it is a program are kept. In the end, all is on the disk.

    `complaints` are those of the guest's tar. They say which files it has padded with zeros.
    """
    is_new = not folder.exists()
    local_files.make_folders(folder)
    folders = {folder}
    reserve = DiskReserve(folder)
    try:
        padding = _padding_by_name(complaints)
        for entry in _entries(archive):
            if entry and is_new and entry.isdir() and entry.name == ".":
                allowed = 0o7000 | local_files.mode_of_copy(entry.mode, is_executable=True)
                local_files.set_mode(folder, folder.stat().st_mode & allowed)
            elif entry:
                entry.size -= min(entry.size, padding.get(entry.name, 0))
                yield from _unpack_entry(archive, entry, folder, folders, reserve)
            yield
    except (tarfile.TarError, ValueError) as error:
        raise TaskFailed(f"the machine sent a damaged archive: {error}") from None
    for each in folders:
        local_files.sync(each)
        yield


def work_briefly(steps: Iterator[None]) -> bool:
    """Returns whether any steps may be left."""
    until = time.monotonic() + _BRIEFLY_S
    return any(time.monotonic() > until for _ in steps)


def _padding_by_name(complaints: bytes) -> dict[str, int]:
    """tar writes a name with C's escapes, and a backslash before any colon."""
    return {
        os.fsdecode(codecs.escape_decode(name.replace(b"\\:", b":"))[0]): int(size)
        for name, size in _SHRANK.findall(complaints)
    }


def _entries(archive: IO[bytes]) -> Iterator[tarfile.TarInfo | None]:
    """Gives each with the archive at its content, and None for a header that only extends the next.

    TarFile cannot be given a hostile archive: it follows a negative size back to an earlier header,
    expands holes, and takes any time and memory over extended headers. This only moves forward.
    """
    extended: dict[str, str] = {}
    while any(block := _read(archive, tarfile.BLOCKSIZE)):
        entry = tarfile.TarInfo.frombuf(block, sys.getfilesystemencoding(), "surrogateescape")
        is_extension = entry.type in (*_LONG_TEXTS, tarfile.XHDTYPE, tarfile.XGLTYPE)
        if not is_extension:
            if entry.issparse() or any(key.startswith("GNU.sparse") for key in extended):
                raise ValueError("it has a sparse entry, which was not asked for")
            entry.name = extended.get("path", entry.name)
            entry.linkname = extended.get("linkpath", entry.linkname)
            entry.size = int(extended.get("size", entry.size))
        if not 0 <= entry.size <= (_LONGEST_EXTENSION if is_extension else _LARGEST_FILE):
            raise ValueError(f"an entry has a size of {entry.size}")
        has_content = is_extension or entry.isreg() or entry.type not in tarfile.SUPPORTED_TYPES
        blocks = -(-entry.size // tarfile.BLOCKSIZE) if has_content else 0
        end = archive.tell() + blocks * tarfile.BLOCKSIZE
        if entry.type in _LONG_TEXTS:
            text = _read(archive, entry.size).partition(b"\0")[0]
            extended[_LONG_TEXTS[entry.type]] = os.fsdecode(text)
        elif entry.type == tarfile.XHDTYPE:
            extended = _pax_records(_read(archive, entry.size))
        elif not is_extension:
            extended = {}
        yield None if is_extension else entry
        archive.seek(end)


def _pax_records(data: bytes) -> dict[str, str]:
    """Each is "LENGTH KEY=VALUE" and a newline."""
    records = {}
    while data:
        digits = data[:20].partition(b" ")[0]
        if not len(digits) < (length := int(digits)) <= len(data):
            raise ValueError("an extended header has a wrong length")
        key, _, value = os.fsdecode(data[len(digits) + 1 : length - 1]).partition("=")
        records[key], data = value, data[length:]
    return records


def _read(archive: IO[bytes], size: int) -> bytes:
    if len(data := archive.read(size)) < size:
        raise ValueError("it is cut short")
    return data


def _unpack_entry(
    archive: IO[bytes],
    entry: tarfile.TarInfo,
    folder: Path,
    folders: set[Path],
    reserve: DiskReserve,
) -> Iterator[None]:
    name = PurePosixPath(entry.name)
    if name.is_absolute() or ".." in name.parts:
        raise TaskFailed(f"the machine sent {entry.name!r}, which is outside the folder")
    reserve.check()
    if entry.isdir():
        mode = local_files.mode_of_copy(entry.mode, is_executable=True)
        return _make_real_folders(folder, name, folders, mode)
    is_link = entry.issym() and _stays_inside(name, PurePosixPath(entry.linkname))
    if not name.parts or not (is_link or entry.isreg()):
        return logging.getLogger("coppice").warning(
            "left out %r: it is not a file, a folder or a link that stays inside", entry.name
        )
    _make_real_folders(folder, name.parent, folders)
    path = folder / name
    if is_link:
        path.unlink(missing_ok=True)
        return path.symlink_to(entry.linkname)
    mode = local_files.mode_of_copy(entry.mode, bool(entry.mode & stat.S_IXUSR))
    with local_files.OutputFile(path, mode) as output:
        for offset in range(0, entry.size, CHUNK_BYTES):
            piece = _read(archive, min(CHUNK_BYTES, entry.size - offset))
            reserve.check(len(piece))
            output.file.write(piece)
            yield
        output.publish()


def _stays_inside(link: PurePosixPath, target: PurePosixPath) -> bool:
    """It may climb, through the real folders that it lies in, and then only descend.

    A later ".." would climb from wherever another link had led.
    """
    climbs = len(list(takewhile("..".__eq__, target.parts)))
    return not target.is_absolute() and target.parts.count("..") == climbs < len(link.parts)


def _make_real_folders(
    path: Path, below: PurePosixPath, folders: set[Path], mode: int = 0o777
) -> None:
    """Adds each to `folders`."""
    for part in below.parts:
        path = path / part
        if path.is_symlink() or path.is_file():
            raise TaskFailed(
                f"{str(path)!r} is a link or a file, where the copy has a folder. "
                "Remove it, or copy elsewhere."
            )
        path.mkdir(mode, exist_ok=True)
        folders.add(path)

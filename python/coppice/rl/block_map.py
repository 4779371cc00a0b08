"""Runs in a guest. Reads paths, each ended by a NUL, and prints where those files lie on its disk.

It prints a JSON object, whose first three fields are lists of (offset, size) in bytes:

    files      The contents and inodes of files and links. These must never change.
    folders    The entries and inodes of folders, alternatives, and what else may change harmlessly.
    shapes     The folders' inodes, without their times.
    unmapped   The paths that are not on the root's ext4, or are links to what is not among them.
"""

import fcntl
import json
import os
import stat
import struct
import sys
from collections.abc import Iterable, Iterator

_FIEMAP, _SYNC_FIRST = 0xC020660B, 1
_HEADER = struct.Struct("QQIIII")  # Start, length, flags, extents found, room for extents.
_EXTENT = struct.Struct("QQQ16xI12x")  # Offset in the file, on the disk, length, flags.
_IS_LAST, _IS_IN_THE_INODE = 1, 0x200
_EXTENTS_AT_ONCE = 8
_DISK = "/dev/vda"
_SUPERBLOCK_AT, _BLOCK_BYTES = 1024, 4096
# From its mode to its map of blocks, but for the time of its last use.
_STEADY_PARTS = (0, 8), (12, 88)
_TIMELESS_PARTS = (0, 8), (24, 12), (40, 60)
_MAP_OF_BLOCKS, _FIRST_EXTENT_AT = 60, 0x28 + 20  # A link that is shorter lies in place of the map.
_ALTERNATIVES = b"/etc/alternatives"


def extents(file: int) -> Iterator[tuple[int, int]]:
    start, flags = 0, 0
    while not flags & _IS_LAST:
        header = _HEADER.pack(start, 1 << 40, _SYNC_FIRST, 0, _EXTENTS_AT_ONCE, 0)
        answer = fcntl.ioctl(file, _FIEMAP, header + bytes(_EXTENT.size * _EXTENTS_AT_ONCE))
        if not (count := _HEADER.unpack_from(answer)[3]):
            return
        for index in range(count):
            inside, offset, size, flags = _EXTENT.unpack_from(
                answer, _HEADER.size + index * _EXTENT.size
            )
            start = inside + size
            if not flags & _IS_IN_THE_INODE:
                yield offset, size


class Inodes:
    """Finds them on the disk, by the layout that Linux's Documentation/filesystems/ext4 gives."""

    def __init__(self) -> None:
        self._disk = os.open(_DISK, os.O_RDONLY)
        self._in_a_group = self._number("<I", _SUPERBLOCK_AT + 0x28)
        self._inode_bytes = self._number("<H", _SUPERBLOCK_AT + 0x58)
        self._descriptor_bytes = self._number("<H", _SUPERBLOCK_AT + 0xFE) or 32

    def parts(
        self, status: os.stat_result, parts: Iterable[tuple[int, int]] = _STEADY_PARTS
    ) -> list[tuple[int, int]]:
        inode = self._find(status)
        return [(inode + offset, size) for offset, size in parts]

    def text_of_link(self, status: os.stat_result) -> list[tuple[int, int]]:
        """Its block, if it is too long for its inode."""
        if status.st_size < _MAP_OF_BLOCKS:
            return []
        block = self._number("<I", self._find(status) + _FIRST_EXTENT_AT)
        return [(block * _BLOCK_BYTES, _BLOCK_BYTES)]

    def _find(self, status: os.stat_result) -> int:
        group, index = divmod(status.st_ino - 1, self._in_a_group)
        table = self._number("<I", _BLOCK_BYTES + group * self._descriptor_bytes + 8)
        inode = table * _BLOCK_BYTES + index * self._inode_bytes
        if self._number("<I", inode + 4) != status.st_size & 0xFFFFFFFF:
            sys.exit(f"inode {status.st_ino} is not at byte {inode} of {_DISK}")
        return inode

    def _number(self, form: str, offset: int) -> int:
        return int(struct.unpack(form, os.pread(self._disk, struct.calcsize(form), offset))[0])


def joined(ranges: Iterable[tuple[int, int]]) -> list[list[int]]:
    found: list[list[int]] = []
    for offset, size in sorted(set(ranges)):
        if found and sum(found[-1]) == offset:
            found[-1][1] += size
        else:
            found.append([offset, size])
    return found


def extents_of(path: bytes) -> list[tuple[int, int]]:
    file = os.open(path, os.O_RDONLY)
    try:
        return list(extents(file))
    finally:
        os.close(file)


def leads_to_one_of(link: bytes, inodes: set[int]) -> bool:
    """Whether its first step does, by way of folders that are among them too."""
    target = os.readlink(link)
    path = b"/" if target.startswith(b"/") else os.path.dirname(link)
    for name in filter(None, target.split(b"/")):
        path = os.path.join(path, name)
        is_on_the_way = os.path.normpath(path) == os.path.dirname(_ALTERNATIVES)
        if not os.path.lexists(path) or not (os.lstat(path).st_ino in inodes or is_on_the_way):
            return False
    return True


def main() -> None:
    root, inodes = os.stat("/").st_dev, Inodes()
    paths = [*sys.stdin.buffer.read().split(b"\0")[:-1], _ALTERNATIVES]
    statuses = {path: os.lstat(path) for path in paths if os.path.lexists(path)}
    listed = {each.st_ino for each in statuses.values() if each.st_dev == root}
    files: list[tuple[int, int]] = []
    folders: list[tuple[int, int]] = []
    shapes: list[tuple[int, int]] = []
    unmapped = []
    for path, status in statuses.items():
        if status.st_dev != root:
            unmapped.append(path)
        elif stat.S_ISDIR(status.st_mode):
            folders += [*extents_of(path), *inodes.parts(status)]
            shapes += inodes.parts(status, _TIMELESS_PARTS)
        elif stat.S_ISLNK(status.st_mode):
            kind = folders if path.startswith(_ALTERNATIVES) else files
            kind += [*inodes.text_of_link(status), *inodes.parts(status)]
            unmapped += [] if leads_to_one_of(path, listed) else [path]
        else:
            files += extents_of(path) if stat.S_ISREG(status.st_mode) else []
            files += inodes.parts(status)
    ranges = {"files": joined(files), "folders": joined(folders), "shapes": joined(shapes)}
    print(json.dumps({**ranges, "unmapped": list(map(os.fsdecode, unmapped))}))


if __name__ == "__main__":
    main()

"""Runs in a guest. Reads paths, each ended by a NUL, and prints where those files lie on its disk.

It prints two JSON lists of (offset, size) in bytes. The first has the files' contents and inodes,
and the second the folders' entries. It leaves out links, and other file systems than the root's,
which is an ext4 that fills the whole disk.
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
_STEADY_PARTS_OF_AN_INODE = (0, 8), (12, 88)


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

    def steady_parts(self, status: os.stat_result) -> list[tuple[int, int]]:
        group, index = divmod(status.st_ino - 1, self._in_a_group)
        table = self._number("<I", _BLOCK_BYTES + group * self._descriptor_bytes + 8)
        inode = table * _BLOCK_BYTES + index * self._inode_bytes
        if self._number("<I", inode + 4) != status.st_size & 0xFFFFFFFF:
            sys.exit(f"inode {status.st_ino} is not at byte {inode} of {_DISK}")
        return [(inode + offset, size) for offset, size in _STEADY_PARTS_OF_AN_INODE]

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


def main() -> None:
    root, inodes = os.stat("/").st_dev, Inodes()
    of_files: list[tuple[int, int]] = []
    of_folders: list[tuple[int, int]] = []
    for path in sys.stdin.buffer.read().split(b"\0")[:-1]:
        status = os.lstat(path)
        is_a_file = stat.S_ISREG(status.st_mode)
        if status.st_dev == root and (is_a_file or stat.S_ISDIR(status.st_mode)):
            file = os.open(path, os.O_RDONLY)
            if is_a_file:
                of_files += [*extents(file), *inodes.steady_parts(status)]
            else:
                of_folders += extents(file)
            os.close(file)
    print(json.dumps([joined(of_files), joined(of_folders)]))


if __name__ == "__main__":
    main()

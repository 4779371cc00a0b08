"""Runs in a guest. Reads paths, each ended by a NUL, and prints where those files lie on its disk.

It prints a JSON list of (offset, size) in bytes, sorted and joined. It leaves out links, folders,
and files of other file systems than the root's, which fills the whole disk.
"""

import fcntl
import json
import os
import stat
import struct
import sys
from collections.abc import Iterator

_FIEMAP, _SYNC_FIRST = 0xC020660B, 1
_HEADER = struct.Struct("QQIIII")  # Start, length, flags, extents found, room for extents.
_EXTENT = struct.Struct("QQQ16xI12x")  # Offset in the file, on the disk, length, flags.
_IS_LAST, _IS_IN_THE_INODE = 1, 0x200
_EXTENTS_AT_ONCE = 8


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


def main() -> None:
    root = os.stat("/").st_dev
    found: set[tuple[int, int]] = set()
    for path in sys.stdin.buffer.read().split(b"\0")[:-1]:
        status = os.lstat(path)
        if stat.S_ISREG(status.st_mode) and status.st_dev == root:
            file = os.open(path, os.O_RDONLY)
            found.update(extents(file))
            os.close(file)
    joined: list[list[int]] = []
    for offset, size in sorted(found):
        if joined and sum(joined[-1]) == offset:
            joined[-1][1] += size
        else:
            joined.append([offset, size])
    print(json.dumps(joined))


if __name__ == "__main__":
    main()

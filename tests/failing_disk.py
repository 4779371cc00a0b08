"""Makes file operations go wrong in the processes that preload failing_disk.cc."""

import mmap
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from coppice.local import BUILD

# In the order of that file's enums. "make" is mkdir and ftruncate, and "space" is statvfs.
OPERATIONS = [
    "",
    "open",
    "read",
    "write",
    "sync",
    "rename",
    "unlink",
    "list",
    "stat",
    "space",
    "make",
]
# A delay lasts until it is lifted. "nothing" is a count of 0. A short listing skips names.
# "wrong bytes" spoils the middle byte of a call. "garbled" spoils all, and so looks like damage.
FAULTS = [
    "",
    "error",
    "short",
    "delay",
    "nothing",
    "wrong bytes",
    "no such file",
    "no room",
    "garbled",
    "unsupported",
]
_OPERATION = struct.Struct("i")
_TERMS = struct.Struct("iiii512s512s")


class FailingDisk:
    def __init__(self, folder: Path) -> None:
        path = folder / "failing-disk"
        path.write_bytes(bytes(_OPERATION.size + _TERMS.size))
        with open(path, "r+b") as file:
            self._orders = mmap.mmap(file.fileno(), 0)
        self.env = {"LD_PRELOAD": str(BUILD / "test/libfailing_disk.so"), "FAILING_DISK": str(path)}

    @property
    def hits(self) -> int:
        """How many calls the latest fault has met."""
        return _TERMS.unpack_from(self._orders, _OPERATION.size)[3]

    @contextmanager
    def failing(
        self,
        operation: str,
        fault: str,
        first: Path,
        last: Path | None = None,
        every: int = 1,
        max_hits: int = 1 << 30,
    ) -> Iterator[None]:
        """For the paths from `first` to `last`, or else for all that begin with `first`."""
        bounds = bytes(first), bytes(last) if last else bytes(first) + b"~"
        terms = _TERMS.pack(FAULTS.index(fault), every, max_hits, 0, *bounds)
        self._orders[_OPERATION.size :] = terms
        self._orders[: _OPERATION.size] = _OPERATION.pack(OPERATIONS.index(operation))
        try:
            yield
        finally:
            self._orders[: _OPERATION.size] = _OPERATION.pack(0)

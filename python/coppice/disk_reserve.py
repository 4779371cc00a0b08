"""Keeps a download, whose size a guest decides, from filling a disk here."""

import os
from pathlib import Path

from .errors import OutputLimit

_RESERVED_BYTES = 1 << 30
_RESERVED_INODES = 100_000


class DiskReserve:
    """What must stay free where `place` is: 1 GiB, or half of what is free now if that is less."""

    def __init__(self, place: Path) -> None:
        self._place = place
        free = os.statvfs(place)
        self._bytes = min(_RESERVED_BYTES, free.f_bavail * free.f_frsize // 2)
        self._inodes = min(_RESERVED_INODES, free.f_favail // 2)

    def check(self, more_bytes: int = 0) -> None:
        """Raises OutputLimit if so many more would go into the reserve."""
        free = os.statvfs(self._place)
        left_bytes = free.f_bavail * free.f_frsize - more_bytes
        # Some file systems state no size.
        if (free.f_blocks and left_bytes < self._bytes) or free.f_favail < self._inodes:
            raise OutputLimit(
                f"the download was stopped, since it would fill the disk of {self._place}. "
                "See whether its source is endless, or make room there."
            )

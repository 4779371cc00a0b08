"""The hosts that a fleet has named, and that a client's `endpoints` does not list.

A client turns to them when none of the listed hosts responds, as after those have been replaced.
They are kept in the fleet's folder, for later programs and the command line. The file's first
line names the listed hosts, and it is void for any others, which may be another fleet's.
"""

import threading
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from . import local_files

_MOST_KEPT = 256


class LearnedEndpoints:
    """Thread-safe. If the folder cannot be written, they last as long as this object."""

    def __init__(self, folder: Path, listed: Iterable[str]) -> None:
        self._path = folder / "learned-endpoints"
        self._heading = "beside:" + ",".join(sorted(set(listed)))
        self._lock = threading.Lock()
        self._known: list[str] = []  # The latest first.

    def all(self) -> list[str]:
        lines = []
        with suppress(OSError):
            lines = self._path.read_text(errors="replace").split()
        stored = lines[1:] if lines[:1] == [self._heading] else []
        return list(dict.fromkeys(stored + self._known))

    def add(self, addresses: Iterable[str]) -> None:
        if not (new := [each for each in addresses if each and each not in self._known]):
            return
        with self._lock:
            before = self.all()
            self._known = list(dict.fromkeys(new + before))[:_MOST_KEPT]
            if set(new) <= set(before):
                return
            with suppress(OSError), local_files.OutputFile(self._path) as output:
                output.file.write("\n".join([self._heading, *self._known, ""]).encode())
                output.publish()

"""The hosts that a fleet has named, and that a client's `endpoints` does not list.

A client turns to them when none of the listed hosts responds, as after those have been replaced.
They are kept in the fleet's folder, for later programs and the command line.
"""

import threading
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from . import local_files

_MOST_KEPT = 256


class LearnedEndpoints:
    """Thread-safe. If the folder cannot be written, they last as long as this object."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / "learned-endpoints"
        self._lock = threading.Lock()
        self._known: list[str] = []  # The latest first.

    def all(self) -> list[str]:
        stored = []
        with suppress(OSError):
            stored = self._path.read_text(errors="replace").split()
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
                output.file.write("".join(f"{each}\n" for each in self._known).encode())
                output.publish()

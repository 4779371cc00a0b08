import os
import time
from collections.abc import Callable
from contextlib import suppress
from glob import glob
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")

# A machine with few cores is given longer: see cmake/Targets.cmake.
PATIENCE_S = 120 * int(os.environ.get("COPPICE_SLOWNESS", 1))


def eventually(condition: Callable[[], T], what: str, patience_s: float = PATIENCE_S) -> T:
    """Waits for something that happens in the background. It doesn't test how soon."""
    deadline = time.monotonic() + patience_s
    while not (answer := condition()):
        assert time.monotonic() < deadline, f"gave up after {patience_s} s of waiting until {what}"
        time.sleep(0.05)
    return answer


def children_of(pid: int) -> list[int]:
    """Empty if it has ended. `Path.glob` would raise if a thread ended during its search."""
    found: list[int] = []
    for listing in glob(f"/proc/{pid}/task/*/children"):
        with suppress(OSError):
            found += map(int, Path(listing).read_text().split())
    return found


def is_stopped(pid: int) -> bool:
    with suppress(OSError):  # A thread has just ended.
        threads = Path(f"/proc/{pid}/task").glob("*/stat")
        return all(each.read_text().rpartition(") ")[2][0] in "TZ" for each in threads)
    return False


def running(pid: int) -> bool:
    """A process keeps its ports, locks and files until its last thread has ended."""
    with suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
        state, threads, exit_signal = fields[0], int(fields[17]), int(fields[35])
        # The suite uses up all ids about once a minute, and mostly for threads, which /proc shows
        # under their ids too. Only a process's first thread has an exit signal.
        return exit_signal != -1 and (state != "Z" or threads > 1)
    return False

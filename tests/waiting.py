import os
import time
from collections.abc import Callable
from contextlib import suppress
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


def is_stopped(pid: int) -> bool:
    with suppress(OSError):  # A thread has just ended.
        threads = Path(f"/proc/{pid}/task").glob("*/stat")
        return all(each.read_text().rpartition(") ")[2][0] in "TZ" for each in threads)
    return False
